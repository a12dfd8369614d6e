# Part of last night's output was out of reach all day, on one morning of 14

**Found by** a model, as fixer, from a failure of `OfficeModelTest`. Shown in the office model only. 0.6.0 has it too, on other seeds.

**How it showed.** Three quarters of 100 PCs went into use over an hour. At noon, 7 to 45% of the output had neither a holder nor enough parity, on 5 mornings of 72.

**Cause.** A last copy was rescued only once its group's parity was thin. By then a fifth of the chunks could have lost their last holder. Each of those needs a rebuild, which reads the whole group and holds up the plain copies, so the rest of the parity left first.
And rescues avoided full disks, which the PCs that stay have. So they were heaped on a few emptier PCs, which then left too.

**Fix.** A result's last copy is rescued once a third of the spare blocks have gone. A morning's rescue goes to a PC that stays by day and has least of its group. [The figures](../mornings.md#a-slow-morning-outruns-rebuilds-too).

**Test.** `MorningTest`: `fewChunksOfAnOutputLoseTheirLastHolderIfThereIsTimeToCopyThem` fails on 3 seeds of 4 without the first change, and `rescuesAreNotHeapedOnTheFewEmptyDisks` on 1 of 2 without the second. `OfficeModelTest` is unchanged.

**Cost.** A night with a third of the PCs away now copies about a tenth of the newest outputs (calculated). Full disks take their share of the rescues, while they have 15% free. The morning's traffic fell by a quarter. Over 48 seeds the misses fell from 10 mornings of 144 to 2. Those two are first mornings, and stay open: `OfficeModelTest.soCanThatOfAFirstNight`.
