# `describe` accepted a header that `get --table` refused

**Found by** a model, comparing the two commands.

**Cause.** `describe` printed the doubt as a remark, and left `problem` empty.

**Fix.** It is the table's problem, so the exit status is 1.

**Test.** `SchemasIT.aHeaderThatAGetRefusesIsNotDescribedAsSound`.
