# The room API reported discarded frames

This is a second report of [one bug](../recovery/record-api-view-discarded-by-recovery.md), with the same fix and test. Its script passes, with and without `--control`.
