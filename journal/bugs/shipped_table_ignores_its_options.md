# A shipped table ignored its options

**Found by** a model, as tester.

**How it showed.** The manual's join gave 4,196.5 for 700: the input's numbers were made plain, and the table's were not.

**Cause.** `--files store:` copied bytes.

**Fix.** `table:` ships it with its options applied, and `bytes:` without. `store:` is [refused where the two differ in meaning](../options-travel.md).

**Test.** `OptionsTravelIT.aTableIsShippedInTheFormThatIsAskedFor`

**Cost.** Such a job must change one word.
