# ODBC's fraction was rounded at the start of a condition

**Found by** a model, as a tester of the fixes to the PostgreSQL port.

**How it showed.** With `UseServerSidePrepare=0`, `WHERE ? < id` with 1.5 missed 2. So did any comparison in a statement with a name such as `pivot_id`.

**Cause.** The words that begin a condition were not among those that may precede an operand, and any word that began with "pivot" was taken for a PIVOT.

**Fix.** Those words are listed, and only the keywords count as a PIVOT.

**Test.** `PostgresIT.quotedNumbersMeanWhatTheirPlacesWant`

**Cost.** Such texts now cost trial bindings too.
