# One unreadable file of tags kept a PC from freeing anything

**Found by** a model, as tester of 0.3.0, on real processes.

**How it showed.** A PC with one bad file left during three jobs. It kept 21 MB of their map outputs for good, where a sound PC kept none.

**Cause.** The bad file might have held any object's tag, and a tag of a lost history forbids deleting. So the PC was [unsure](tag_read_error_hides_file.md) of every object that had no other tag.

**Fix.** `TagIndex` notes which objects each file speaks of. The doubt covers those alone, and the file is removed once the leader has sent their tags again.

| Other option | Verdict |
|---|---|
| Give a bad file up after some minutes | A restore with wrong permissions makes every file unreadable on every PC, just when tags matter |
| Free what is newer than the file, by their times | It trusts a clock, and a backup tool's dates |
| Skip leases that no lost history can have used | A restored catalogue opens the same numbers again, so it can't tell which those are |

**Test.** `TagStoreTest.anUnreadableFileCastsDoubtOnlyOnItsOwnObjectsAndGoesOnceTheyHaveNewTags`.

**What remains.** A file that went bad under 0.3.0, or together with the index, still casts doubt on everything, until somebody deletes it.
