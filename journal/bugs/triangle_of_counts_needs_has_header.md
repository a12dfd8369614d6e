# A triangle of small counts needed `--has-header`

**Found by** a model, as reviewer. `origin,12,24,36` and `respondent,1,2,3` were refused as data, though release 0.4.0 read them.

**Cause.** [The fix for a lost first record](record_like_triangles_header_is_lost.md) took even steps for chance if any one record had them too. Among small counts some record nearly always does.

**Fix.** `HeaderCheck` also asks what the word stands above. A record may lack an amount, but seldom the year or number that the rows are listed by. Above such a column:

- even steps are a header, unless most records have them;
- so are multiples, such as 12 and 24, or a lone 1, beside one usual word such as `origin` or `year`.

The first version took any figures beside a key's name, and [lost records](record_ending_in_key_word_is_lost.md).

No word was added to those lists. `Prior,10,20` above `2019,11,25` is still refused, and so is `unknown,1,2,3` above ages in no order.

**Test.** `HeadersTest.periodsBesideTheNameOfWhatCountsTheRowsAreAHeader`, and five more cases of `aSeriesLikeThoseBeneathItIsNoSureHeader`.

**Cost.** A file with no header, listed by year, loses a first record `Prior,10,20,30` if its steps are even by chance and most others' are not. Release 0.4.0 lost that too.

**Rejected.** Trusting `new` or `no` above any figures: both are values in columns of ages and deductibles.
