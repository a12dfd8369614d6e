# A refusal's advice deleted rows that couldn't be loaded again

**Found by** a model, as a tester of the fixes to loading.

**How it showed.** The renamed file was refused for having the old one's bytes. No release had it.

**Cause.** The advice was written for a file whose bytes had changed.

**Fix.** Under `--keep-both`, a file that the table took over is no twin of one with other options.

**Test.** `TableLoadingIT.optionsAreKeptThroughArchivingAndCanBeCorrectedInARemadeTable`.
