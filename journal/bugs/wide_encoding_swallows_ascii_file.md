# `--encoding UTF-16` swallowed a plain file

**Found by** a model, as tester of input files.

**How it showed.** An ASCII file beside a UTF-16 one became one garbled line, or a header with no rows.

**Cause.** The check for UTF-8 waited for a character of several bytes.

**Fix.** Under an encoding that doesn't keep ASCII, a file that starts as valid UTF-8 with no NUL is refused. `--allow utf8` converts it all the same.

**Test.** `MisleadingTextTest.anAsciiFileIsNotConvertedFromUtf16`.

**Cost.** None.
