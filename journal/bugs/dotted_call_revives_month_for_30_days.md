# A dotted call, an alias or a `CASE` made 30 days a month again

**Found by** a model, as tester of [the earlier fix](calls_on_signed_zeros_are_merged.md). 0.4.0 is wrong too.

**How it showed.** `SELECT line.upper(), d + INTERVAL 1 MONTH, d + INTERVAL 30 DAY` gave the month's date twice. So did a 30 that came from an alias, a `coalesce` or a `CASE`.

**Cause.** `MistakenConstants` judged by a list of functions what is constant. It took the dotted call for one, its single `SELECT` of all constants then didn't bind, and that counted as no constants.

**Fix.** DuckDB judges. Each largest expression without a column is evaluated. If they don't bind together they are halved, and one that gives no value is searched for smaller ones. Aliases are [spelt out](alias_of_hidden_constant_is_refused.md) first.

**Test.** `MistakenConstantsTest.thirtyDaysAreSeenHoweverTheyAreWritten`.

**Cost.** A few more small bindings for each dotted call, and one more search if a constant's alias is used again. Not timed.
