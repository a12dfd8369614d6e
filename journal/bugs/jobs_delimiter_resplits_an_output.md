# A job's delimiter split an earlier output anew

Found by a model, as tester of input. A job gave `--delimiter ,` for a plain file, and also read an output of `Ames, Ann<TAB>5`. That was split at the comma.

**Cause.** A reader may choose any delimiter that fits an output, and nothing asked which input the option was for.

**Fix.** `OptionsInForce.unused` refuses a `--delimiter` that would overrule an output's own while another input needs it too. It says to leave it off, or give it to `put` for that input. With outputs alone, the reader still chooses.

**Test.** `NamedOutputTest.aDelimiterThatMayBeForOtherFilesDoesNotResplitAnOutput`, which failed before.

**Cost.** Such a job ran under 984e075f, and is now refused. With `--delimiter`, the check looks at every input file.
