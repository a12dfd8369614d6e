# `put --replace` left the first small file of an old pack as it was

**Found by** a model, as tester of upgrades.

**How it showed.** After an upgrade from 0.4.0, `put --replace` called a small file unchanged, though it [shared its key](small_files_share_a_key.md) with a file in another folder.

**Cause.** A shared key was told by the file's place in its object, and the first file's is that of a lone one.

**Fix.** The put opens the object, and sees whether it has more than the file. The manual now says to store the open files again too: it is their key that opens the closed ones' old bytes.

**Test.** `ChecksTest.theFirstFileOfAnOldPackIsToldFromALoneOne`. It names the new method, so only the tester's script was seen to fail before.

**Cost.** An unchanged put fetches each lone small file twice.
