# A record like its columns' names was dropped

**Found by** a model, as tester of input files.

**How it showed.** Word pairs under `first,second` lost `first second` and `First Second`.

**Cause.** The filter for repeated headers ran on outputs too.

**Fix.** Such a row is refused, until `--has-header` leaves it out or `--allow lookalikes` reads it.

**Test.** `NamedOutputTest.aHeaderThatAScriptWroteIsLeftOutOnceItIsDeclared`, and `TablesIT.anOutputHasNoHeaderToDrop`.

**Cost.** Readers of an output whose script prints a header need `--has-header`.

**On the way.** Reading the row as data was the first plan. But pandas and R print a header unless told not to, and it would have become a record in silence.
