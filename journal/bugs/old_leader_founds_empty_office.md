# No peer joined a new epoch whose founder had been the leader

**Found by** the fault simulator, in seeds that a model wrote as a developer.

**How it showed.** In 31 of 400 seeds, the recovery ended well and then only the founder was present, for good. It came with the new rule for an epoch that nobody has joined, and was never released.

**Cause.** Such a founder turns away whoever hasn't seen the new epoch. A report says nothing of what its sender has seen, so it was turned away too. Peers that still had a session with that same PC were never dismissed, and so never opened a new one.

**Fix.** A report goes on to the leader, which dismisses the unknown session.

**Test.** The seeds from 4,000,000, in `SeedsTest`. Of the 60 that it runs, 7 failed.

**Cost.** None.
