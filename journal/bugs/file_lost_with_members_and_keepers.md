# A file was lost with the members and keepers, though its holders lived

**Found by** a model, reading the journal against the promises.

**How it showed.** With every peer's `seat` folder deleted, `admin recover` found no catalogue, and a put whose three copies were sound could not be read.

**Cause.** A file's name and key were only in the catalogue.

**Fix.** Holders keep a sealed tag for each object, and `admin recover` puts files together from them, below `/recovered`. [The design](../tags.md) has the options, and why the old name can't safely be used.

**Test.** `SeatsLostIT.aFileWhoseChunksSurviveCanBeRecovered`, which was the expected failure. It now reads the file from `/recovered` and moves it back, and covers a folder, an output and a torn file too. Also `SalvageTest`, `FileReassemblerTest`, `TagStoreTest` and [the seeds](../recovery-seeds.md).

**Cost.** One more sync on each holder before a commit is answered, and [a sweep on the leader](../tags.md#what-it-costs).

**On the way.** [A holder that was off at the commit](holder_absent_at_commit_has_no_tag.md) needed a fix of its own.
