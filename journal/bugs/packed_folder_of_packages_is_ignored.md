# A packed folder of packages was ignored

**Found by** a model, as tester of the clients.

**How it showed.** With `env=` of `tar czf libs.tgz libs`, the PCs used their own older package.

**Cause.** Only the archive's top was searched for packages.

**Fix.** The nearest folder that has a Python, or that pip has installed in, is used.

**Test.** `PackedEnvironmentTest`.

**Cost.** None.
