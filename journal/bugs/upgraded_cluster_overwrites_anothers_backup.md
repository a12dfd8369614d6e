# One old cluster overwrote another's backup

**Found by** a model, as tester of the operator's tools.

**How it showed.** Two clusters with data from 0.2.0 used one folder. The second exited 0, and overwrote the first's chunks.

**Cause.** A file with the name of one of its objects passed as proof that a cluster was restored from there. Before 0.3.0 all clusters numbered objects alike.

**Fix.** A shared chunk must open with this cluster's key. While the folder has others' moments, a chunk with sound checksums is never overwritten.

**Test.** `BackupRunTest.equalIdsMakeNoKin` and `aRestoredClusterAddsButOverwritesNoSoundChunk`.

**Cost.** A restored cluster's first backup reads every chunk that it needs. So it also notices damage that `--allow-damaged` passed over.
