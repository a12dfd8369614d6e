# A full temporary folder stopped a peer from ever serving parity

**Found by** a model, as tester of what the code assumes of disks and libraries. With room again, `cat` still failed.

**Cause.** Reading any frame made zstd contexts. That library unpacks itself once, and a failure lasts as long as the
process.

**Fix.** The contexts are made when a compressed frame first needs them, which parity never does.

**Test.** `CrampedPcsIT.parityIsServedOnceTheTemporaryFolderHasRoomAgain`, which another model wrote as an expected
failure.

**Cost.** None known.
