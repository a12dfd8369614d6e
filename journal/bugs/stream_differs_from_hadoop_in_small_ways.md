# Four unlisted differences from Hadoop

**Found by** a model, as tester of the Java API and Streaming. `KeyFieldBasedPartitioner` with no options chose other
parts, `cat` as a combiner lengthened a short key, `DoubleValueSum` failed on Infinity, and `LongValueSum` on a sum that
fits.

**Cause.** That partitioner hashes a whole key as a Java string. A short key was fed with a separator, and kept it. The
sums used `BigDecimal` and `addExact` for each term.

**Fix.** The same hash is used; the separator is taken off; terms that aren't finite are added apart; only a whole sum
must fit.

**Test.** `HadoopCompatibilityTest`: `keyFieldBasedPartitionerWithNoOptionsHashesTheKeyAsAString`,
`aCombinerThatChangesNothingChangesNoPartAndNoLine` and `aggregateTakesInfinitiesAndSumsThatOverflowOnlyOnTheWay`. All
failed on the old code. Hadoop was not run again: the tester's script has its recorded output.

**Cost.** Under that partitioner with no options, keys move to other part files.
