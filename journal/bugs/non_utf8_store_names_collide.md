# Names typed in Latin-1 became one

**Found by** a model, as tester of the clients.

**How it showed.** `put --replace` of two names that differed in one Latin-1 letter stored one file.

**Cause.** Java turns each byte that it cannot decode into U+FFFD, and nothing checked.

**Fix.** `GarbledArguments` refuses such an argument, with status 2. It refuses such a working folder too, where a trial showed `get` exiting 0 with its file in a new folder of the garbled name.

**Test.** `CommandEdgesIT.twoNamesInAnotherEncodingDoNotBecomeOne` and `theSignForAnUndecodableByteMayItselfBeTyped`.

**Cost.** Where there is no /proc, as on macOS, U+FFFD itself can't be typed.

**On the way.** Refusing every U+FFFD would have stopped scripts that look for that sign, and left the files that this bug had stored beyond `mv`. So the argument is compared with the raw command line.
