# A gateway kept an empty answer's old columns

**Found by** a model, as a tester.

**How it showed.** An answer with no rows was replaced by another with none. A gateway went on using the old columns and types.

**Cause.** A name's version covered names, sizes and objects, and such files have no objects.

**Fix.** The version that clients check also covers when each file was written. See [the entry on versions](../query-versions.md).

**Test.** `RepeatedStatementsIT.anEmptyAnswerWithOtherColumnsIsAnotherVersion`.

**Cost.** 8 bytes of the seats' memory for each file and folder.
