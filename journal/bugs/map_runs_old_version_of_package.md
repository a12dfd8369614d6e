# `farm.map` ran the old version of a package

**Found by** a model, as tester of the clients and connectors. After an upgrade on every PC, results still had the old rate.

**Cause.** The lasting interpreter imported whatever the last task had, so that later forks would start warm.

**Fix.** It imports nothing for them. Each task imports for itself, as a new process would.

**Test.** `FreshTasksIT.anUpgradedPackageIsUsedAtOnce`.

**Cost.** Each task pays for its imports: about 0.9 s for pandas, by the review of causes.

**Wrong turns.** A list of packages that are safe to keep warm would still have kept an old numpy.
