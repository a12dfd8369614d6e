# An alias of an alias of 30 days added a month

**Found by** a model, as tester of [the fix before](alias_of_hidden_constant_is_refused.md). Release 0.4.0 has it too.

**How it showed.** `SELECT 30 AS terms, terms AS grace, d + INTERVAL 1 MONTH, d + INTERVAL (grace) DAY` added a month twice.

**Cause.** `ReusedAliases` took every item that is a bare name for a column, so `grace` was never spelt out and its 30 days were not seen.

**Fix.** A bare name that is an earlier item's alias is spelt out like any other item. As before, that is kept only if the plan stays the same.

**Test.** `MistakenConstantsTest.theAliasOfAHiddenConstantMayBeUsedAgain`.

**Cost.** None is known.
