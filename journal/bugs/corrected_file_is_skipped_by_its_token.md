# A token skipped a corrected file

**Found by** a model, as a tester.

**How it showed.** A file of corrections was put right. The repeated `MERGE` printed "committed", and the wrong amount stayed.

**Cause.** A statement's fingerprint left out all its input, where only its own table had to be left out.

**Fix.** A token has a digest of the other inputs' versions. A repeat on others is refused, and any repeat that is skipped says so. See [the entry on tokens](../statement-tokens.md).

**Test.** `RepeatedStatementsIT.aRepeatSaysSoAndIsRefusedIfItsInputHasChanged`.

**Cost.** A script that rewrites a statement's input is refused at that statement when it is run again.
