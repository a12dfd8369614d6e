# A folder with macOS's `Icon` file could not be put

**Found by** a model, as a tester.

**How it showed.** The put was refused for a control character in a name.

**Cause.** That name ends in a carriage return, which the store does not take.

**Fix.** It is stored with U+F00D in its place, as Windows shares have it. Jobs already pass over that name.

**Test.** `AwkwardFilesIT.aFolderWithACustomIconIsStored`.

**Cost.** `get` gives the file the stored name.
