# `local up` failed for good once a peer was revoked

**Found by** a model, as tester of the dashboard.

**How it showed.** After `peer revoke 3` and `local down`, the same `local up` left no peer running.

**Cause.** A revoked peer exits, and any exit ended the start.

**Fix.** A peer whose log ends with its revocation is no longer awaited, nor counted for the seats.

**Test.** `RevokedPcIT.itIsCalledRemovedAndTheOthersComeBackWithoutIt`.

**Cost.** None.
