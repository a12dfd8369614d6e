# `--number-columns` left padded amounts as text

**Found by** a model, as tester of tables. `-00950` stayed text in a column that was named as one of amounts.

**Cause.** The test for a code's zero in front came before the option was asked.

**Fix.** The option wins. The law that scripts, jobs and queries agree then failed, so a script gets `-950` too.

**Test.** `TypesTest.anOptionIsAppliedOrLeavesDoubt`, and `TypeLawsTest.jobsScriptsAndQueriesAgreeWhateverTheOptions`.

**Cost.** A script no longer sees the zeros in such a column.
