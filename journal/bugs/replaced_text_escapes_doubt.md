# A doubtful column was sorted by the alphabet once something was replaced in it

**Found by** a model, as tester of tables and SQL.

**How it showed.** `max(regexp_replace(paid, 'NA', '0'))` went by the alphabet, with exit 0. So did `replace`, which the refusal of `max(paid)` may advise.

**Cause.** Every function of text ended the doubt.

**Fix.** The result of `replace`, `regexp_replace` or `translate` may be cast, grouped and tested with `=`, but not sorted or stored.

**Test.** `QueryTablesTest.aDoubtfulColumnIsUsedOnlyAsItsDoubtAllows`.

**Cost.** A query that means such a result as text needs a `concat` around it to sort or store it. A part of a value, as from `substr`, is still plain text, since sorting by a date's year is sound.
