# One copied file let a reload replace another day's rows

**Found by** a model, as a tester of the fixes to loading.

**How it showed.** Two folders had the same nil return, by `cp -p`, so the source seemed to have moved.

**Cause.** Any one file of equal size and time was proof.

**Fix.** It takes the very file, by its stamp, or that all files have kept their sizes and times. See [loading tables](../loading-tables.md#what-a-second-tester-found).

**Test.** `TableLoadingIT.oneCopiedFileDoesNotShowThatTheSourceHasMoved`.
