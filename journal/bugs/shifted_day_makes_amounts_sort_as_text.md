# One day's shifted columns made text of the others' amounts

**Found by** a model, as a tester.

**How it showed.** The greatest of 9, 25 and 100 was 9, in a query of the sound day alone.

**Cause.** The whole table's texts were weighed against its numbers.

**Fix.** A file with three more numbers than texts keeps the doubt. See [texts against numbers](../text-against-numbers.md#codes-files-and-unions).

**Test.** `TypeLawsTest.namesOutweighNumbersOfOtherFilesUnlessOneIsAFileOfNumbers`.

**Cost.** A small day whose cars are a 208, a 308 and a 508 puts `model` in doubt.
