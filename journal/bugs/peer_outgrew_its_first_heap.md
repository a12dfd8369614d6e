# A packaged peer didn't start

**Found by** the project's own tests.

**How it showed.** `PackageIT` and `PolicyIT` found no coordinator. The peer had ended at once: "the archived heap objects cannot be loaded".

**Cause.** The start-up cache's objects must fit the first old generation, which was 5.4 MB. They had grown from 5.0 MB to 5.2 in a checkout, and past the limit in the package. No release had it.

**Fix.** A peer starts with 9 MB there, and with the young generation that it had.

**Test.** `PackageIT.anOfficeIsFoundedJoinedUsedAndShrunk`.

**Cost.** An idle peer may take up to 4 MB more.
