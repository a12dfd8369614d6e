# The nightly sync overwrote a day's own options

**Found by** a model, as tester of the clients.

**How it showed.** A day synced alone with another `--date-format` got the nightly one back, and a total of 400 became 200.

**Cause.** Only options that were left out counted as dropped, and not those given another value.

**Fix.** If other stored files already have the given options, a file with other values is named and left alone, unless `--drop-options` is given.

**Test.** `OwnOptionsIT.aDayKeepsTheOptionsThatItWasGivenAlone`.

**Cost.** The nightly sync exits 1 while its source has such a day. A correction of all files needs `--drop-options` once it has been interrupted, or under `--part`.

**Wrong turns.** Letting `--keep-options` keep the day's own would have left an interrupted correction half done, in silence.
