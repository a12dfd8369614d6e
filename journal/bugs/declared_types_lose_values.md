# Declared types took values that they couldn't hold

**Found by** a model, as tester of tables. `--types 'x FLOAT'` read 1e50 as infinity, and `DECIMAL(38,0)` took a spreadsheet's `1.23457E+11` for an exact id.

**Cause.** A `FLOAT` was checked as a double. The check for lost digits was only on the path of numbers that fit 64 bits.

**Fix.** Both refuse the put, as narrower types did.

**Test.** `TypesTest.declaredTypesOverruleAndAreChecked`.

**Cost.** A query on such a file from release 0.4.0 is refused until it is put with `DOUBLE`.
