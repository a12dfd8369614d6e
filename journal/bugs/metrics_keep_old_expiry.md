# A dashboard's metrics kept the old expiry after a renewal

**Found by** a model, as tester, by reading.

**Cause.** The metric went by the profile as it was read at the start, so the alert would fire for a certificate that had been renewed.

**Fix.** `Cluster.credentials` gives those last renewed.

**Test.** `SecurityIT.certificatesRenewByThemselves`, run with the fix only.

**Cost.** None.
