# A query advised an option that it lacked

**Found by** a model, as reviewer.

**How it showed.** `sql` on a script's lines such as `A;12,50` asked for `--delimiter`, and then didn't know it.

**Cause.** Only a put or a job could give options, and an output has no put.

**Fix.** `sql` takes the five options that an output's reader can be asked for, and applies them to jobs' outputs alone. Those are then surveyed for that query, and nothing is kept.

**Test.** `TableEdgesIT.theAdviceOnAnOutputCanBeFollowed` and `thatHoldsForAnOutputThatThePeersMustSurvey`.

**Cost.** Such a query reads the output twice. Python, the gateway and `describe` still take no options: they can read what `sql --output` has stored.

**What failed, or was passed over.** Keeping the schema would let one reader's choice decide the next one's answer.
