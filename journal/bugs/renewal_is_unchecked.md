# A renewed certificate replaced the old one unchecked

**Found by** a model, as fixer, by reading.

**How it showed.** Never seen on a real office. A leader with damaged memory could answer with a certificate for another key, or with a broken signature, and the holder would overwrite the only one that worked.

**Cause.** `Credentials.renewed` looked only at the dates.

**Fix.** It also checks the chain up to the authority, the name and the key.

**Test.** `IssuerTest.aRenewalThatWouldLockItsHolderOutIsRefused`.

**Cost.** Two signatures are checked at a renewal.
