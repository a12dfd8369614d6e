# `sync --delete` takes no file of a `put` as proof that its source is there

**Open: there was no time.** Found by a model, as tester of the rules for [bare folders](../bare-folders.md).

**How it showed.** With two of three files gone, it said that the source had none of the files as they were, though the third was the same. `--mounted .` gets past it. 0.4.0 loads it.

**Cause.** `BareFolders.hasWitness` wants a sync's stamp, which a put's files lack.

**Test.** `BareFoldersIT.aFileThatWasPutShowsThatItsSourceIsThere`, expected to fail.
