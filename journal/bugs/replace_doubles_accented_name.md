# A put doubled a name whose accent was composed the other way

**Found by** a model, as tester of the clients.

**How it showed.** `cat` found a file under either spelling, but `put --replace` added a second one that looked the same, and a job read both.

**Cause.** Reading fell back on the other spelling, and writing did not.

**Fix.** The leader gives each name of a put, a move, a restore, an output and a kept state the spelling that the tree or a reservation has (`Spellings`). A put whose name got a twin while it was sending is refused at its commit.

**Test.** `NamesTest.noChangeAddsAnotherSpellingOfAName`, and its three neighbours.

**Cost.** Changes of names that aren't ASCII are decided in turn. Twins that exist stay, as do two in one local folder that is put whole.

**On the way.** Looking up the two normal forms, as readers do, would miss a name that mixes them, so the neighbours are compared. Moving a name to its own other spelling is still allowed.
