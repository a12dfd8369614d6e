# A day that was synced alone counted twice

**Found by** a model, as a tester.

**How it showed.** `sync src/2026-05-01 /claims --reload` added the day's rows beside the old ones.

**Cause.** A loaded file was known only by its name below the source.

**Fix.** It is known by a digest of its whole path too, so the reload now works. A copy from elsewhere, whose name ends a loaded one, is refused. See [loading tables](../loading-tables.md).

**Test.** `TableLoadingIT.aFileIsTheSameFromWhicheverFolderItIsSynced`.
