# With every PC off, `status` named seats of long ago

**Found by** a model, as tester of the dashboard.

**How it showed.** It named seven seats, a revoked PC among them, where five had just been shown.

**Cause.** A client asks for the seats only when the leader is slow or has changed. With nobody to answer, it shows what it remembers.

**Fix.** Each reading of the status asks for the seats too. If no seat answers, `status` says that the list is the last that it knew.

**Test.** `RevokedPcIT.aDarkOfficeIsDescribedByTheSeatsThatWereLastShown`.

**Cost.** One more small message. A change that the profile never saw can't be known while all PCs are off.

**Wrong turns.** The first test passed without the fix on a busy machine, where the leader was slow enough to be asked.
