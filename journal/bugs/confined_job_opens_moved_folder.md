# A confined job opened its peer's folder under another name

**Found by** a model, as tester of upgrades and security. With the folder mounted back from a larger disk, a job read
the key and the seat's log. With `store` as a link, it opened objects for writing.

**Cause.** Landlock closed one path and allowed everything beside it.

**Fix.** The starter also closes the targets of links in the folder's top two levels, and every path under which the
table of mounts shows any of these (`Mounts`). Jobs can no longer write outside their own folders at all.

**Test.** `MountsTest` and `LandlockTest.partsThatWereMovedAndLinkedToAreClosedWhereTheyLieNow`. They need the new code
to compile, so only the tester's script, with real mounts, was seen to fail before and hold after.

**Cost.** None known. Copies, hard links, overlays and network exports of the folder are not found.

A list of readable folders (`/usr`, `/etc` and so on) would be simpler, but sites install interpreters and data
anywhere.
