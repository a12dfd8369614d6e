# Three statements of the Streaming manual were untrue

**Found by** a model, as tester of the Java API and Streaming. `--output-columns` added a tab when there was no reducer,
a script in a folder kept its CRLF, and `--local` read 50,001 of 70,001 records.

**Cause.** The shuffle forgot whether a line had a separator; only single files were mended; the sample was shared
equally among files.

**Fix.** Under plain output a record says whether it had one. Archives' scripts are mended too. What short files leave
of the sample goes to longer ones.

**Test.** `HadoopCompatibilityTest.plainOutputIsTheMappersLinesWithOrWithoutASort` and
`aLocalTrialReadsItsWholeSampleHoweverUnevenTheFilesAre`, and
`ShippedFilesTest.aScriptInAFolderLosesItsWindowsLineEndsAndOtherFilesDoNot`. All failed on the old code.

**Cost.** One more field in the shuffle under plain output.

The first fix passed its test and failed on a cluster: the inventory kept the script's time from before it was mended,
and called it changed. The test now checks the inventory.
