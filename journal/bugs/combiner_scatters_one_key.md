# A combiner's values chose the reducer

**Found by** a model, as tester of the Java API and Streaming. With `stream.num.reduce.output.key.fields=2`, 5 keys gave
15 totals.

**Cause.** A combiner's lines were split as a reducer's, and the longer key was partitioned anew.

**Fix.** They are split first as they were fed, then with the reducer's separator, then as a mapper's. The key never has
more fields than a mapper's.

**Test.** `HadoopCompatibilityTest.aCombinerThatChangesNothingChangesNoPartAndNoLine` and
`aCombinerMayWriteAsItsReducerDoes`. Both failed on the old code.

**Cost.** It caused two bugs, since fixed: [one with separators](combiner_value_split_at_input_separator.md) and
[one with key fields](combiner_ignores_reduce_key_fields.md).

If a key has fewer fields than `--key-fields`, a value that the combiner adds still can't be told from a key's field.
