# An open range became a negative amount

**Found by** a model, as tester of the fixes to reading CSV.

**How it showed.** Under `--decimal-mark`, `2024-` reached a script as -2024, unless a closed range was among its column's first rows.

**Cause.** Ledgers write `1500-` for a negative amount, and nothing in the value tells the two apart. The first rows were asked, and may not know.

**Fix.** `PlainValues` no longer looks at the first rows at all. A number with its minus behind is refused until `--number-columns` names the columns of amounts. With two decimals it is [an amount](open_range_with_currency_becomes_negative.md).

**Test.** `SameRowsTest.anOpenRangeIsNoAmount`.

**Cost.** A ledger of whole amounts with their minus behind needs the option, if a script or `get --table` reads it under `--decimal-mark`.

**On the way.** Leaving such values as written would hand `1500-` to awk, which reads 1500. Refusing only when a later closed range contradicts the guess misses a column of open ranges.
