# A field's own U+240A became a line break

**Found by** a model, as tester of scripts and their input.

**How it showed.** `--csv --mapper cat` changed that sign into a line break, if another row had one.

**Cause.** A real sign and a line break reach the script alike, and the output is marked as a whole.

**Fix.** Maps report real signs in two more bits of the mark. If a sign stood for both, a reader of fields refuses it, unless it has `--allow breaks`.

**Test.** `TablesIT.aFieldsOwnSignIsKeptOrRefused`.

**Cost.** A comparison for each byte of a script's CSV input.

**Not chosen.** Escaping real signs would change what scripts get from input that has no line break at all.

**Left.** Signs in a file that is read as lines, beside a marked one, are not looked for.
