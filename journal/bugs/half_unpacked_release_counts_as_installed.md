# A release that was cut short counted as installed

**Found by** a model, as tester of upgrades.

**How it showed.** `tar` ran out of disk, `admin switch` agreed, and the peer became an empty launcher.

**Cause.** The mark was an empty file, packed last. `tar` carries on after a failed write, and an empty file needs no room.

**Fix.** A package begins with a list of its files' sizes, which `Installation` checks. The launcher checks it too, and runs a whole release instead, since the service's link already leads to the broken one.
0.4.0 asks only whether the mark exists. So the mark is now a link of 1,005 bytes, which needs a block: on a full tmpfs and a full ext4 it was not made.

**Test.** `InstallationTest`, `PackageIT.aReleaseThatIsCutShortSaysSoAndLetsAWholeOneRun`. The long link was tried by hand only.

**Cost.** While a later release waits, its files are measured every 5 s.

**Wrong guess.** The list was to go in the mark. But a full disk leaves that empty, just as earlier packages have it.

**Left.** 0.4.0 still believes a Windows zip's mark, and one that was made after room came free. A disk with no room even for the launcher leaves the service's link leading to an empty file.
