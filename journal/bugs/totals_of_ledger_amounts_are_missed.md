# Totals of `R$12.50` and `12.50CR` were missed

**Found by** a model, as tester of tables. An unlabelled total of such amounts was a record.

**Cause.** The search for sums knew a currency's letters only with a space, and no ledger's sides.

**Fix.** `Currencies` reads both.

**Test.** Two rows of `TotalsTest.findsTheTotalsAndNothingElse`.

**Cost.** A put tries two patterns on each short text that has a digit and a dollar sign, or ends in R.
