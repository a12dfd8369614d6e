# A fetched answer couldn't be put again

**Found by** a model, as tester of tables.

**How it showed.** The date `infinity` was refused for `--types` that nobody had given.

**Cause.** The put checked the answer's types without the spellings that only queries write.

**Fix.** In an answer the put reads only exact numbers. The rest get no range, and are checked when a query reads them. See [the design](../column-facts.md).

**Test.** `OptionsAppliedIT`
