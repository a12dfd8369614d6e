# A new day lost the options of all earlier ones

**Found by** a model, as tester of clients and connectors.

**How it showed.** Once the stored days differed in `--types`, the next was stored without their `--skip-prefix`.

**Cause.** A new file among differing ones was refused only if no option at all was given.

**Fix.** What the given options leave open must be alike in all stored files, and is then the earlier way. Otherwise the put is refused, with both ways.

**Test.** `MergedOptionsIT.aNewDayGetsTheOptionsThatAllEarlierOnesShare`.

**Cost.** In a folder of mixed ways, a new day is synced by itself.
