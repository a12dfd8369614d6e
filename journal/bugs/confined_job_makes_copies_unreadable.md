# A job's chmod closed stored copies and seats' logs

**Found by** a model, as tester of rights.

**How it showed.** A mapper ran `chmod 000` on its PC's copies and log. A colleague's read failed, and after a restart there was no quorum.

**Cause.** Landlock has no right for modes, and the job has the account that owns those files.

**Fix.** With namespaces, every mount but the job's own part is read-only (`ReadOnlyMounts`). In any case the peer restores the owner's rights to its folder and bookmarks at each start, and after each confined task whose code can reach files (`OwnModes`).

**Test.** `LandlockTest.aChildWithMountsOfItsOwnChangesNoModeOutsideItsFolder`, `OwnModesTest`. The tester's script also holds with `unshare` refused.

**Cost.** One `stat` for each stored file after such a task. A write outside the job's folder now fails with EROFS, not EACCES.

**Not chosen.** A seccomp filter can't read paths, so it would refuse a script's `chmod +x` too.

**Left.** Without namespaces a job can keep files closed for as long as its task runs.
