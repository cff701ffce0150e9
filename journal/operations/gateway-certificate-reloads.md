# A reload ignored the gateway's new certificate paths, and hid its errors

**Found** by a tester, as two bugs. After SIGHUP, the gateway kept the paths of its start although `--config` named others. And with a certificate that did not match its key, the server logged "reloaded" and left `framelog_reload_failed` at 0.
In both cases the old certificate would have been served until it expired, with no alert about the reload.

**Cause.** The reload committed the other credentials, and then only woke the gateway, which read its old paths and logged a warning.

**Fix.** The paths are among the reloaded credentials. The reload reads both files before it changes anything, and passes the paths to the gateway. Adding or removing the files needs a restart, as for the API.

**Test.** `reload_takes_the_gateways_certificate_from_the_configuration_and_reports_an_invalid_one` failed before. The gateway's hourly reload still only logs an error; its alert is that of the expiry.
