# Times in text lost their last digits

**Found by** a model, as tester of tables.

**How it showed.** Two times that differed in their seventh decimal counted as one.

**Cause.** `ClockTime` dropped those digits, and the column was still judged a `TIMESTAMP`.

**Fix.** A digit past the sixth that isn't zero is a trait. It makes the column text that is in doubt, which a query may print or cast. `--types` says that the digits may go.

**Test.** `GuessedTypesIT.timesFinerThanAMicrosecondStayApart`.

**Cost.** SQL Server's seven decimals need a cast or `--types` before they are compared.

**What failed, or was passed over.** Refusing the whole query, as for Parquet, would leave no way to print or cast them.
