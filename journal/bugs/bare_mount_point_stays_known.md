# A bare mount point stayed a known folder

**Found by** a model, as fixer, from a lead. The share was unmounted for a profile's first backup. Once the real one had been accepted with `--new`, later nights without the share still exited 0.

**Cause.** The first folder was remembered like one that somebody had vouched for.

**Fix.** A folder that was begun without `--new` is only assumed, and is forgotten once another is accepted at its path.

**Test.** `BackupRunTest.aBareMountPointThatGotTheFirstBackupIsForgottenOnceTheShareIsKnown`.

**Cost.** The first disk of a rotation needs `--new` once too. The first night itself still can't be told from a first backup.
