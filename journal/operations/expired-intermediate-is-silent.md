# An expired intermediate certificate was not reported

**Found** by a tester: clients failed with "certificate has expired", while the metric showed the 90 days of the server's own certificate. Only the first certificate of the file was parsed.

**Fix.** Each certificate of the chain is checked and logged, and the metrics of the gateway and the API have the earliest expiry. An expired cross-signature that clients would skip is reported too; remove it from the file.

**Test.** `a_chain_expires_with_its_earliest_certificate`, which failed before the fix.
