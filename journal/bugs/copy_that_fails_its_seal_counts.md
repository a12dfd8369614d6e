# A copy that failed only its seal stayed counted

**Found by** a model, reading the fix for repeated object ids.

**How it showed.** A copy with good checksums and other bytes, from tampering or from an id that an earlier release used twice,
counted as one of the three. `get` read on from another copy and told nobody. `fsck` found nothing, and a task that met it often enough failed its job.

**Cause.** Holders check checksums, and only readers have keys. A reader's complaint made the holder check its checksums again.

**Fix.** A reader that meets such a copy tells the leader: a client names the file, and a task its object. The leader finds the key
for itself, and sends the one object's key to each present holder. A copy that doesn't open twice running is set aside like any damaged
one, and is tried again with the key. It is deleted only once three others have been read, or a sound one takes its place. Holders also give
`fsck` a digest of each copy, and copies that differ are tried in the same way.

| Option | Verdict |
|---|---|
| The reader sends the key, or a good copy's digest | Any analyst could then have every sound copy of anyone's file set aside |
| The holders compare digests, and the majority wins | Repair may have made two of the bad one |
| Write the verdict to the disk | A holder with bad memory could shut out a last copy for good. So a restart forgets the key, and the copy is offered for deletion from its first recheck |

**Test.** Three cases in `CopiesIT`, for `cat`, `fsck` and a job. `DiskFaultsTest.aCopyThatFailsOnlyItsSealStaysAsideUntilItOpens` and `SealChecksTest`.

**Cost.** A holder has a doubted object's key in memory. `fsck`, and a put that checks what is stored, hash each copy.

**What remains.** Such a copy still counted until something read it, and parity that was built from it stayed wrong. [A second fix](unread_copy_with_bad_seal_counts.md) saw to both.
`fsck` can't tell if all the present copies are wrong alike. It reports, but doesn't itself mend, copies that differ in the trash or in a job's data; at first it hid those, as a tester found.
