# A product rounded the values beside it

**Found by** a model, as tester of tables and SQL.

**How it showed.** `least(qx, load * sel)` on a CSV file gave 0.00 for 0.000412. Release 0.4.0 was right.

**Cause.** The cure for overflowing products gave them 38 digits. Where two decimal types need more together, DuckDB keeps the whole digits and cuts the decimals.

**Fix.** Any cast of DuckDB's own that drops decimals is found in the plan, and its operands are given room for them. [Guessed decimals](../guessed-decimals.md) has the design.

**Test.** `GuessedDecimalsTest.answersAsDoublesDo`, with 160 seeded statements. 44 of that class's 198 cases failed before.

**Cost.** An answer that needs over 38 digits is a double.
