# A total with no label doubled the sum

**Found by** a model, on reading the manual's stated limits.

**How it showed.** A last row `,550` under 10 claims reached the mapper as an eleventh.

**Cause.** A total was known only by its label.

**Fix.** `UsualValues` takes a row for a doubtful total if it has figures alone, lacks the first value that all the file's first rows have, and has a figure as large as theirs together. It is refused until `--skip-prefix` or `--allow totals` settles it.

**Test.** `SameRowsTest.anOddRowIsJudgedAlikeWhereverItIs` and `theOptionThatARefusalNamesSettlesIt`.

**Cost.** A very large amount with no key and no words beside it needs `--allow totals`. A stored table whose first column has a rare blank is read as text.

**On the way.** My first rule asked only for two missing values, and `ExactlyOnceTest`'s random tables met it. Its advice, `--skip-prefix ','`, would also have dropped every row with no key, so the advice is now the whole row. A total with an unknown label, or in the first column, is [still a row like any other](../two-readings.md).
