# Emptying the trash of a name leaves its other spelling (open: no time)

**Found by** a model, as tester of running an office.

**How it shows.** An accented name is put and removed twice, with its accents written in two ways that look alike. `trash empty` of the name exits 0 and leaves one, which `trash restore` then brings back.

**Cause.** `Spellings.inTrash` settles on [one spelling](restore_misses_respelled_name.md), the typed one first, and the logged request names only that path.

**What a fix needs.** The request would name every spelling that the trash holds, and a restore would take the latest of them. That was not tried.

**Test.** `NamesTest.emptyingANameTakesEverySpellingOfItFromTheTrash`, expected to fail.
