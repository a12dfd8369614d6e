# `Issue Age,1,2,3,4,5` was refused above small counts

**Found by** a model, as tester of the fixes. Release 0.4.0 read it as a header.

**Cause.** Even steps are taken for chance if records have them too. Repeats were left out of that test, so counts such as `1,1,2,3,3` had them.

**Fix.** Only a record with five or more different figures in even steps speaks against a first row that has so many.

**Test.** A case each of `HeadersTest.periodsBesideTheNameOfWhatCountsTheRowsAreAHeader` and `aSeriesLikeThoseBeneathItIsNoSureHeader`.

**Cost.** A file with no header loses a first record `unknown,1,2,3,4,5` if none of the sampled rows has such a run. Release 0.4.0 lost it too.

**Not changed.** `accident_year,1` has the form of the record `prior_year,1`, and [trusting such names lost records](record_ending_in_key_word_is_lost.md). It needs `--has-header`.
