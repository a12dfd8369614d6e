# A shipped output's signs for line breaks became text

**Found by** a model, as tester of scripts and their input.

**How it showed.** A job joined with `--files store:/open`, and committed U+240A in an address.

**Cause.** `store:` refuses bytes that don't mean what they say, but went by the options that have a word on the command line.

**Fix.** It refuses such an output too, and names `table:` and `bytes:`.

**Test.** `TablesIT.aFieldsOwnSignIsKeptOrRefused`.

**Cost.** Such a command must now choose.
