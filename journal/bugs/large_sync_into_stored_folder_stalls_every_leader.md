# A large sync into a stored folder stalled every leader

**Found by** a model, as tester.

**How it showed.** On three local peers, a `sync` added 400,000 files to 100 stored folders. Two leaders in turn were silent for 15 s and were replaced, and the command exited 3.

**Cause.** Each file's whole path was taken apart a dozen times: for its rights, its owner, the snapshots, the closures and each folder above it. The leader did so for its draft, before anything was logged, so its successor began again. The draft also spoilt the put's tree, which was then built anew.

**Fix.** `TreeCursor` keeps what depends on the folders above a name, and every change of a name goes through it. `FolderMerge` walks the two trees together, and relies on the check that the whole folder has had. A draft can be made twice of one tree.

**Twins.** `rm` with a pattern checked and removed each match from the top. `mv` tidied each path below its folder. The check of a sync's days ran a regular expression over every stored name, however few files came.

**Test.** `LargePutsTest.aSyncIntoAStoredFolderCostsLittleMoreThanIntoANewOne`, and `ManyNamesTest` for seven kinds of change.

**Cost.** None was seen. With 300,000 files and seven snapshots, the leader's thread took 0.8 s to add or replace them, 0.5 s to delete them, 0.2 s to move them and 2 s to remove them by a pattern. That is one run each, in one process on a loaded machine.

**Passed over.** Charging the budget more would have refused a sync that the manual allows. Drafting in slices would not shorten the record itself, which must be one step.
