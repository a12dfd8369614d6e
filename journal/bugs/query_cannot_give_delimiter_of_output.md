# A script's output could not be queried

**Found by** a model, as tester of a new user's first month.

**How it showed.** With lines such as `motor,hail<TAB>10`, `sql` asked for `--delimiter`, which it lacks.

**Cause.** Tabs and commas both gave every line two fields.

**Fix.** If tabs fit every line of a script's output, without a tab at a line's end, they are its delimiter: that is how Streaming itself parts the lines.

**Test.** `QueryTypesIT.aScriptsOutputIsSplitAtItsTabs`.

**Cost.** A script's CSV in which every line also has just so many unquoted tabs is now split at those, unless its reader gives `--delimiter`.

**What failed, or was passed over.** Options for reading on `sql` would be a new feature. So an output that is still in doubt, such as `A;12,50`, quoted fields between tabs, or one that 0.4.0 wrote, must be fetched and put with the option before it is queried.
