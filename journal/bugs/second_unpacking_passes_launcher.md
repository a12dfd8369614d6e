# The launcher ran a release that a second unpacking had cut

**Found by** a model, as fixer, from a lead. `--version` exited 0 with an empty jar of examples.

**Cause.** A release with a start-up cache was taken to be whole.

**Fix.** The launcher always checks the sizes.

**Test.** `PackageIT.aReleaseThatIsCutShortSaysSoAndLetsAWholeOneRun`, whose cut release now has a cache.

**Cost.** 6 ms for each command from a package.
