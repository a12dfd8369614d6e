# A chunk was lost although three disks had every byte of it

**Found by** a model that ran the case of [full disks and rotten copies](full_disks_drop_last_sound_parity.md) on a starved machine. It broke in 2 of 57 runs, and
both lost the file's last chunk, of a few hundred bytes.

**Cause.** Three things met. Starved, the put gave that chunk the lowest id, so the case chose it. Its group of two had one parity object, on the disk that the case
fills first: that was given up rightly, on four sound copies, before any rot. The case only checks that *some* group has parity left. And its rot, at
byte 100,000, lay past the chunk's end. So all three copies were whole, with other bytes after them, and each was set aside for good.

With that chunk and that disk chosen on purpose, 0.3.0 loses the file even without the second put. With the parity on another disk it keeps it.

**Fix.** A copy that is set aside, and passes every check up to the object's end, is cut back to that end. It counts again if the next reading passes.

**Test.** `DiskFaultsTest.copiesThatHaveGrownPastTheirEndAreCutBackAndCountAgain`, which fails without the fix.

**Wrong guesses.** That the verifier passes trailing bytes, that a short chunk is rebuilt wrongly, and that a late or old verdict let the parity go. Both logs
listed four of the five parity objects at the moment of the rot.

**Not covered.** A chunk whose parity has made way, and whose three copies then all rot within their bytes, is lost.
