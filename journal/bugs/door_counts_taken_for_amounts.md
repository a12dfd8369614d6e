# Door counts were taken for amounts

**Found by** a model, as tester of the fixes. Columns of `2DR` and `4DR`, of `20Ft` and `40Ft`, or of dialling codes with one `+1876` stopped `ORDER BY`, `--output` and a download as Parquet. Release 0.4.0 allowed them.

**Cause.** [The doubt for joined and signed amounts](signed_and_joined_amounts_sort_as_text.md) took any figure before a debit's or a currency's letters, and any four digits after a plus.

**Fix.** One or two digits before two letters raise no doubt. Where they could be a small amount they still count with the numbers, so `5DR` and `80CR` can't outweigh `950CR`. A plus raises the doubt from `+2000`, past every dialling code and offset from UTC.

**Rejected.** Letting codes outweigh `+1876`: then `+950` and `+80` would outweigh `+7000`. Letting one `950CR` settle the doubt: Dutch postcodes have `1012 CR`.

**Test.** Seven rows of `TypesTest.aColumnIsJudgedFromAllItsValues`.

**Cost.** [A few more amounts pass for codes](amounts_spelled_as_codes_sort_as_text.md), as they did in 0.4.0.
