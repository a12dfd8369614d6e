# A busy writer failed every reader

**Found by** a model, as a tester.

**How it showed.** Beside ten `INSERT`s a second, `SELECT count(*)` failed with "kept changing".

**Cause.** A direct query's version was checked at the end of a round of 100 ms. And any statement that took longer to plan than the writer to commit could never be admitted.

**Fix.** The version is checked on arrival. After three failed tries, a reader has new writers wait a moment. See [the entry on versions](../query-versions.md).

**Test.** `RepeatedStatementsIT.aBusyWriterFailsNoReader`, and `BusyNamesTest`.

**Cost.** Those writers wait for about twice the reader's planning.
