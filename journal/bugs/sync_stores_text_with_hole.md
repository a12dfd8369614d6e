# `sync` stored text with a hole in it

**Found by** a model, as tester of the clients.

**How it showed.** A copy in several streams left zeros in mid-file. A query counted 139,474 of 150,000 rows.

**Cause.** Zeros were looked for only at the end.

**Fix.** Each chunk of a file that is named as rows is searched for 2 kB of zeros.

**Test.** `WholeDaysIT.aCopyWithAHoleLeavesItsDayAsItWas`.

**Cost.** One comparison for each 2 kB, in `sync` only. Names such as `.txt` and `.dat` aren't searched, nor are Parquet's pages.
