# One damaged moment stopped every backup with `--prune`

**Found by** a model, as fixer, from a lead. A flipped bit near the start of a moment had each night's run refused before it copied anything.

**Cause.** The refusal to prune came before the backup. Damage can also make a moment seem another cluster's, or a lost history's.

**Fix.** If the profile has used the folder, and every doubtful moment fails its checksum, the new moment is written. Nothing is pruned, and the command exits 1.

**Test.** `BackupRunTest.noDamageToAMomentKeepsTheNextFromBeingWritten`.

**Cost.** The folder grows until someone deletes that moment. Beside a sound moment of another cluster or history nothing is written, since a restore would take the newer one.
