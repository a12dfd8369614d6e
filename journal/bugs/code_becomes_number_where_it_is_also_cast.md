# A code became a number wherever the statement also cast it

**Found by** a model, as a tester of the fixes to the PostgreSQL port.

**How it showed.** The untyped text '01' came back as 1 from a list that was joined on `c::int`. It was never released.

**Cause.** The casts that a statement spells out counted as reasons to read its text as a number.

**Fix.** A written cast to a number no longer counts, unless it would round the text. It is known by its location in the statement.

**Test.** `QueryPlannerTest.aParameterWithNoTypeStaysTextThoughItIsAlsoCast` and `PostgresIT.quotedNumbersMeanWhatTheirPlacesWant`

**Cost.** One more pass over each trial's plan. A text that a written cast would round is still read as a number everywhere.
