# `--csv-columns` couldn't name a column with a comma

**Found by** a model, as tester of ordinary use.

**How it showed.** `--csv-columns 'y,"Hale, Ward & Co"'` asked for three columns, and failed.

**Cause.** The list was split at every comma.

**Fix.** A name may be quoted as in CSV.

**Test.** `StreamingSettingsTest.aColumnWithACommaIsNamedInQuotes`, which failed before.

**Cost.** A name that itself begins and ends with a quote needs them doubled.
