# A table passed over days in a folder with another accent

**Found by** a model, as a tester.

**How it showed.** Of two spellings of "Zürich", one was loaded, and the sync exited 0.

**Cause.** A staged file was sought by the source's spelling, and one that was missing was taken to have been reported.

**Fix.** It is sought by its composed name, and one that is missing with no fault told is a fault. A twin: two spellings of one file let `--reload` swap their rows, and are now refused. See [loading tables](../loading-tables.md).

**Test.** `TableLoadingIT.aFolderInTwoSpellingsIsLoadedAtOnceAndAFileInTwoIsRefused`.
