# A report that is not diagnosed

**Found by** model testers, three times. After a fault and a drain, a listing kept rooms with `state: null` for over 70 s. It has no known cause, fix or test.
