# A fetched table lost its types, and some rows

**Found by** models, as testers. After `get --table` and `put`, the codes `1.10` and `1.1` were one number despite `--types`. A table of one column lost the values ` `, `(3 rows)` and Ctrl-Z.

**Cause.** The copy's note had only `--allow blanks`, and only for rows that were quite empty.

**Fix.** The note has the declared types that all files share, and the allowances that those rows need. Types of dates are left out: the copy may lack the format that they need, and plain dates are found anyway.

**Test.** `FetchedTablesIT.soDoDeclaredTypes` and `soDoValuesThatLookLikePaddingOrACountOfRows`. Only the first fault was seen on a cluster before the fix.

**Cost.** Such a copy, once put, has options that a replacement must keep or drop.
