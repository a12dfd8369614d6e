# A skipped comment took data rows with it

**Found by** a model, as a tester who followed up hunches.

**How it showed.** Two comments with ditto marks hid five rows: 550 paid was committed as 300.

**Cause.** The comment opened a quote, and the row was left out before any check of its shape.

**Fix.** A skipped row is refused if a later line of it has a row's delimiters, until `--quotes` says which is meant.

**Test.** `MisleadingTextTest.aQuoteInASkippedRowOpensNothing`.

**Cost.** That refusal.

**On the way.** Ending a comment at its line would be neater, but a put cuts files without knowing the prefixes.
