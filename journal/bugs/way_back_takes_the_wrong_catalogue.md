# The way back to a log that was set aside recovered the other history

**Found by** a model, as tester of the operator's tools.

**How it showed.** The manual's steps ended in "Recovered", but from the sealed copy that the PC had since been given as a keeper. The wanted file stayed missing.

**Cause.** `--from` named only a peer, and of its log and its copy the later epoch won.

**Fix.** `--from PEER:log` and `--from PEER:copy` name one, and the manual uses them. A bare `--from PEER` whose two are of different histories takes an earlier log that the peer knows to have been put back, and is otherwise refused with both choices.

**Test.** `SourceChoiceTest.aLogThatWasPutBackIsChosenOverItsPeersLaterCopy` and `otherwiseOneOfAPeersTwoHistoriesMustBeNamed`. The tester's script now gets its file back.

**Cost.** A member that still has a keeper's copy from before an earlier recovery must be named with `:log`.
