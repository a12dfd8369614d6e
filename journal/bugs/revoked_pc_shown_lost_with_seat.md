# A revoked PC was shown as lost, and as allowed a seat

**Found by** a model, as tester of the dashboard.

**How it showed.** It was "lost" in `status` and `peer list`, and "removed" on the page. `fsck` sends people to the lost PCs for their data.

**Cause.** Only the page looked at the leader's flag.

**Fix.** It is `removed` in `status`, `peer list`, their JSON and the metrics, and its seat is `never`.

**Test.** `RevokedPcIT.itIsCalledRemovedAndTheOthersComeBackWithoutIt`. `SecurityIT` expected the old word.

**Cost.** A script that looks for revoked PCs under `lost` must look under `removed`.
