# A header was a record under `--columns`

**Found by** a model, as tester of tables. With `--columns id,paid`, the header `Claim No,Amount` was counted.

**Cause.** Declared columns turned off every check of the first row.

**Fix.** A first row with several words where the next rows have figures is refused, naming `--skip-rows` and `--allow lookalikes`. One word is left alone, since `--columns` is the advice for a first record such as `fire,unknown`.

A tester then showed that the first version missed `Schaden,Sparte,Betrag`, which has one amount, and refused SAS's `C0,motor,.,.`. Only words above figures or codes count now (`HeadersTest.wordsAboveCodesCountAsThoseAboveFiguresDo`). A header with just one such word is still a record.

**Test.** `HeadersTest.aHeaderOfOtherNamesIsNoRecordOfTheDeclaredColumns`.

**Cost.** A first record with two different words and no figure needs that option. Each reader of such a file looks at its first rows, as readers of other files do.
