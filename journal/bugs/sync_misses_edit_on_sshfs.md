# sync missed an edit on sshfs

**Found by** a model, as tester.

**How it showed.** A correction kept a file's size and modification time, and was skipped for good.

**Cause.** The stamp relies on the time of change, for which sshfs gives the modification time.

**Fix.** Where both are the same whole second, the bytes are always compared.

**Test.** `SourceTest.aTimeOfChangeThatOnlyEchoesTheModificationTimeProvesNothing`.

**Cost.** On sshfs, and on file systems that count whole seconds, each sync reads both sides in full. A mount that echoes finer times still needs `--verify`.
