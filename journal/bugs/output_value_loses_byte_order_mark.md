# An output's first value lost a byte order mark

**Found by** a model, as a tester.

**How it showed.** A value that began with U+FEFF was read back without it if it came first in its part, and with it elsewhere.

**Cause.** The reader drops a mark from the start of every file.

**Fix.** It leaves one in an output with named columns.

**Test.** `NamedOutputTest.aValueKeepsAByteOrderMarkInAnyRow`.

**Cost.** A script that writes a mark before its first line finds it in that line's first value.
