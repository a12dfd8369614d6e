# Oracle's quotients became text

**Found by** a model, as tester of tables. `sum` was refused on fractions of 38 to 40 digits, which release 0.4.0 read as `DOUBLE`.

**Cause.** A fraction whose last decimals a double would lose was treated like a long id, so the column was text once no `DECIMAL` held it.

**Fix.** Such a fraction has a trait of its own. It gives way to `DOUBLE` if no `DECIMAL` holds the column, or if some fraction has 38 digits, which shows that its writer cut it off. A threshold for each value alone was rejected: one quotient that ends after 20 digits would make the column text again.

**Test.** `TypesTest.quotientsThatNoDecimalHoldsAreDoubles`, in one file and in many.

**Cost.** Quotients that differ only past the 17th digit are equal.
