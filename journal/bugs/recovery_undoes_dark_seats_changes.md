# A recovery knowingly undid changes

**Found by** a model, as tester of untried leads. Two of three seats were only off. With no option, the recovery gave up a move and a snapshot that the administrator's own profile had seen.

**Cause.** The check for lost changes was made only under `--before`. Otherwise its warning came with the deed.

**Fix.** If the best catalogue lacks a change that anyone has seen, and a seat, standby or keeper is silent, the command refuses without `--from`.

**Test.** `SourceChoiceTest.changesThatASilentSeatMayHaveAreGivenUpOnlyIfThatIsAskedFor`.

**Cost.** Where those PCs really are destroyed, the command must be run a second time.
