# An answer with 39 digits was no table once it was judged again

**Found by** a model, as fixer, from a tester's lead. After `admin recover --from-tags`, a stored `HUGEINT` of 39 digits was "no DECIMAL(38,0)". So it was without any fault, beside another day's answer with a `DOUBLE`.

**Cause.** [Only queries' readers](stored_answers_cannot_be_read_back.md) knew of that digit, and not `ColumnSurvey`.

**Fix.** It takes such a value of a query's output on trust, and gives the column no range.

**Test.** `QueryEdgesIT.theyCanBeJudgedAgainToo`.

**Cost.** None.
