# `sync --short-rows` stored a row that was cut after a quoted field

**Found by** a model, as tester of the clients.

**How it showed.** The file ended `P2,"Roy, Bo"`, without its amount, and `sync` exited 0.

**Cause.** A closing quote was taken for the end of a row, which holds only if no field may be missing.

**Fix.** Under `--short-rows`, such a row must have the form of one above, like any other row with no line break.

**Test.** `WholeDaysIT.aRowThatStopsAfterAQuotedFieldIsNotJustShort`, which failed before.

**Cost.** A whole file whose only short row is its last, with no line break, needs `--unended`.
