# A tool that was missing behind `timeout` went unnoticed

**Found by** a model, as tester of a change. The job committed without that PC's records.

**Cause.** Only the complaints of shells and `env` raised a doubt.

**Fix.** So do those of `timeout`, `xargs`, `nice` and Perl.

**Test.** `DisturbancesTest.whatMayBeThePcsFaultIsDoubted`.

**Cost.** It remains a list of wordings. Only watching each failed start of a program would end the kind.
