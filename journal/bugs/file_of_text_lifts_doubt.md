# A larger file of text lifted the doubt from files of amounts

**Found by** a model, as tester of tables. A file of 300 names lay beside a file of 3 amounts in one column, as when a day's columns are shifted. The table had no doubt, and `max` went by the alphabet.

**Cause.** [An earlier fix](small_day_puts_names_in_doubt.md) added up all files' texts and numbers, as if they were one file. That threw away what the files' bounds show.

**Fix.** Names outweigh numbers only if no file has more numbers and dates than texts (`Widening`). A file's splits are still added up.

**Test.** `TypeLawsTest.aLargerFileOfTextOnlyAddsDoubtToFilesOfAmountsOrDates`. The law of `namesOutweighNumbersOfOtherFilesAsTheyDoTheirOwn` was wrong for such files, and now expects the doubt.

**Cost.** A day whose only car is a `308` puts the column in doubt, until that file is put with `--types`. It has the very form of a day of amounts.

**What is left.** A file that is itself mostly text can't be told from names with a number among them. That includes amounts that are mostly `NA`, unless they are put with `--null NA`, as their refusal asks.
