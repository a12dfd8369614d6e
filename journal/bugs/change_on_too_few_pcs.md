# A snapshot was confirmed on two PCs

**Found by** a model, as tester of other testers' leads.

**How it showed.** With one of three PCs off, `mv` and `snapshot create` exited 0. The other two then lost their disks, and the recovery had neither change.

**Cause.** Only puts and outputs waited for a third PC.

**Fix.** `snapshot create` saves something, so it waits too. `mv`, `rm` and `unshare` still don't, since they must work with one of three PCs off.

**Test.** `DurabilityLevelTest`.

**Cost.** With only two PCs on, `snapshot create` waits and exits 3. The snapshot may exist all the same, and nobody is woken for it.
