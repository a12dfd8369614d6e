# A product of whole numbers became a decimal

**Found by** a model, as tester of tables and SQL.

**How it showed.** `i.paid * 3 // 2` gave 10.5 for 10, if the statement also had `t.paid * 3` on a guessed decimal.

**Cause.** Products that were spelled alike shared a label, and so a cast.

**Fix.** Products are no longer edited. The guessed column itself is given more digits, which can reach no other. [Guessed decimals](../guessed-decimals.md) has the design.

**Test.** `GuessedDecimalsTest.answersAsDoublesDo`.

**Cost.** A column that is both multiplied and stored is stored with 19 digits, for 18.
