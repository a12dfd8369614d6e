# Just after a failover, `peer revoke` shut out a running PC with the only copy

**Found by** a model, as tester of recent fixes.

**How it showed.** Two of a file's holders were dead, and revoking the third was refused. When the leader changed as the command ran, and that PC was 1.5 s late in finding the new one, it passed, and the file could not be read.

**Cause.** An absent PC may be stolen, so it is revoked with no reading. The new leader took a PC that it had not yet reconciled for absent.

**Fix.** The command is told to wait while such a PC has a session, or while the leader is still settling.

**Test.** `DeparturesTest.aRevocationWaitsForAPeerThatHasYetToFindANewLeader`.

**Cost.** Just after a failover, revoking an absent PC waits a few seconds, unless it has `--force`.
