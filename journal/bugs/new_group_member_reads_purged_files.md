# A group's new member read purged files in a snapshot

**Found by** a model, as tester of rights and quotas.

**How it showed.** Cy joined a group after files were purged from its folder, and read them in a snapshot that was never shared by name.

**Cause.** A snapshot kept the names that could read its folder when the first file left. Groups and `everyone` go on growing.

**Fix.** From then on only its owner reads it, and those whom it is shared with by name, as the manual said.

**Test.** `ClosuresTest.joiningAGroupOpensNothingThatHadLeftItsFolder`

**Cost.** The folder's readers lose a snapshot at the first replacement, until it is shared by name. That goes for those from 0.4.0 too.

**On the way.** Noting each group's members at that moment would keep the old readers, but `everyone` has no list of members.
