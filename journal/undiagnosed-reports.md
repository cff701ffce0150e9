# Two reports that are not diagnosed

**Found by** model testers. Neither has a known cause, a fix or a test.

| Symptom | Seen |
|---|---|
| After a recovery, a delayed spectator got a frame up to 1 s early | Twice |
| After a fault and a drain, a listing kept rooms with `state: null` for over 70 s | Three times |
