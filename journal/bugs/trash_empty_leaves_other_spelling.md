# Emptying the trash of a name left its other spelling

**Found by** a model, as tester.

**How it showed.** An accented name was put and removed twice, with its accents written in two ways that look alike. `trash empty` exited 0 and left one, which `trash restore` brought back.

**Cause.** The leader settled on [one spelling](restore_misses_respelled_name.md), and logged only that.

**Fix.** It logs every spelling that the trash holds.

**Test.** `NamesTest.emptyingANameTakesEverySpellingOfItFromTheTrash`

**Cost.** None.
