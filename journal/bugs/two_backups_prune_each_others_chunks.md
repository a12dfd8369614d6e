# Two backups pruned each other's chunks

**Found by** a model, as tester of other testers' leads.

**How it showed.** With locks that are local to each PC, two overlapping runs exited 0 and left one moment, which lacked a chunk.

**Cause.** Only a byte-range lock kept them apart.

**Fix.** At most one run has a turn, whatever the locks do. See [the design](../backup-evidence.md).

**Test.** `BackupFaultsTest.twoBackupsMayInterleaveInAnyWay`, with 150 seeded orders.

**Cost.** On such a share the later run ends the earlier one. It keeps the chunks that were copied.
