# A gateway's second read was not on record

**Found by** a model, as tester of rights and quotas.

**How it showed.** A file that it had served once was served for ever with no entry in `admin reads`.

**Cause.** Only opening a file is logged, and the gateway kept the last 64 manifests.

**Fix.** A kept manifest lapses after ten seconds.

**Test.** `RecentManifestsTest`

**Cost.** A long read in ranges opens its file again every ten seconds.
