# An emptied month's folder stopped every night's load

**Found by** a model, as tester of a change.

**How it showed.** In a source of `YYYY/MM/DD`, retention left `2026/04` empty. From then on `sync --delete` stored no day. 0.4.0 loads them.

**Cause.** An undated folder that [may be a bare mount point](../bare-folders.md) held back every day, and a month is no day.

**Fix.** It holds back every day only if its lost files have their dates within it, as a branch's share has.

**Test.** `WholeDaysIT.anEmptiedMonthHoldsBackNoOtherDay`.

**Cost.** The command still exits 1, and keeps that folder's stored files, until the folder is removed or named by `--mounted`. So the tester's script, which wants status 0, still fails.
