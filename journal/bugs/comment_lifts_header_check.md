# A comment lifted the check of headers

**Found by** a model, as tester of a change.

**How it showed.** `cut` read swapped columns, since its script spoke of `stream_csv_header`.

**Cause.** The whole text was searched for the name.

**Fix.** Comments and docstrings are left out, and the name must stand as code has it, after a sign such as `$` or a quote.

**Test.** `HeaderVariableTest`, `StreamingContractTest.aCommentInThatScriptDoesNot`.

**Cost.** Code that is taken for a comment needs `-D stream.csv.headers.differ=true`, which the refusal names.

**Left.** Code that reads the variable and makes no use of it still lifts the check. We weighed running the mapper with a false header to see whether its lines change. A filter that prints nothing for the sample would then be refused, and a slow mapper would pay in every task.
