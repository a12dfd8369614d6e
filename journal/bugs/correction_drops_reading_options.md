# A replaced or fetched file lost its options

**Found by** a model, as tester.

**How it showed.** After `put --replace` a total of 5,200 was 5.2. After `get` and `put`, 300 was 1,299.

**Cause.** A put stored only the options on its own command line.

**Fix.** A put [settles what becomes of earlier options](../options-travel.md), which `get` notes on its copy.

**Test.** `OptionsTravelIT`

**Cost.** A replacement that omits options is refused until it says `--keep-options` or `--drop-options`.
