# A quoted fraction broke a GROUP BY

**Found by** a model, as a tester of the fixes to the PostgreSQL port.

**How it showed.** An expression with '1.10' that was both selected and grouped by was refused. It was never released.

**Cause.** Each occurrence of the text became a parameter of its own, so the expressions differed.

**Fix.** What repeats a key of a GROUP BY, token for token, gets the key's parameters. One parameter for each spelling would not do, since one text may be a code here and a number there.

**Test.** `PostgresIT.quotedNumbersMeanWhatTheirPlacesWant`

**Cost.** None. A key that is spelled otherwise, or stands in a ROLLUP, is still refused. An unnamed column still has the wrong heading: `PostgresIT.aHeadingKeepsItsQuotedFraction`.
