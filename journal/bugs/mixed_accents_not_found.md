# `rm` missed a name that mixes composed and separate accents

**Found by** a model, while it tested a fix to the trash.

**How it showed.** `put` refused the name as existing, and `rm` under the same spelling said that it didn't exist. Reads and listings missed it too.

**Cause.** Only the wholly composed and the wholly separate spellings were looked up.

**Fix.** Failing those, the folder's names are compared in composed form.

**Test.** `NamesTest.aNameIsRemovedInEverySpelling`.

**Cost.** A name that isn't ASCII, and is missing or mixed, costs a pass over its folder, as a pattern does.
