# A missing package of R or Perl raised no doubt

**Found by** a model, as fixer, by reading.

**How it showed.** A pipeline whose first program lacked its package gave an empty output with no doubt. So did Python's `ImportError`, and an old C library.

**Cause.** `Notices` lacked their words, and their status is no different from any other failure's.

**Fix.** It has them, and Ruby's and Node's, which were not run.

**Test.** `DisturbancesTest.whatMayBeThePcsFaultIsDoubted`. R's and the loader's words are echoed there.

**Cost.** A script whose optional `require` fails aloud on every PC runs each task twice. It remains a list of wordings.
