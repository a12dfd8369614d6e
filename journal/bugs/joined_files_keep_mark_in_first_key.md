# A byte order mark stayed in a key

**Found by** a model, as tester of tables. In files joined end to end, the first row of each later one matched no filter.

**Cause.** Marks were dropped only at a file's start and before a repeated header.

**Fix.** A record that starts with a mark is refused, whether it is stored as text or by column.

**Test.** `HeadersAndTotalsIT` and `PlantedRowsTest`.

**Cost.** The pieces must be put separately.

**Wrong turns.** Dropping the mark would be kinder, but the splitter, the cutter's count of quotes and the stored columns would each have to know of it.
