# A combiner could no longer shorten its key

**Found by** a model, as tester of the day's fixes. With `--key-fields 2` and `stream.num.reduce.output.key.fields=1`, a
combiner's first value chose the reducer, and one key got three totals.

**Cause.** [An earlier fix](combiner_scatters_one_key.md) used the mapper's count whenever the separators were alike.

**Fix.** If the reducer's count is given, the smaller of the two applies to lines with the reducer's separator.

**Test.** `HadoopCompatibilityTest.theReducersKeyFieldsShortenACombinersKey`, which failed on the old code.

**Cost.** With that setting even `cat` as a combiner shortens the keys, so the second field is no longer sorted by.
