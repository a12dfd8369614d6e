# A parameter of 01.5 was rounded

**Found by** a model, as reviewer.

**How it showed.** `storeys > $x` with `-D x=01.5` counted as with 2.

**Cause.** `01.5` is bound as text, since it may be a code, and DuckDB casts text to the type beside it.

**Fix.** For any text parameter that reads as a fraction, `RoundedParameters` plans the statement with a word in its place. The cast of a word stays in the plan, and if its type has too few decimals the query is refused. That covers quoted and padded values, and Python's strings.

**Test.** `TableEdgesIT.aZeroPaddedParameterKeepsItsFraction`, and `QueryPlannerTest.textIsNotRoundedToANumber` and `textThatLosesNothingIsTaken`.

**Cost.** One more planning for each such parameter. An explicit `$x::INTEGER` of one is refused too. Text inside a list parameter, or written in the statement, follows DuckDB's rule.

**What failed, or was passed over.** Binding it as a number, or refusing it always, would break `code = $x` for codes such as 01.11.
