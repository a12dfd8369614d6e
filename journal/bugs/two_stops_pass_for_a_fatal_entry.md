# Two stops during a long replay cost a seat its vote, and the advice undid puts

**Found by** a model, as tester of the operator's tools.

**How it showed.** A seat was shut down twice while it replayed a put of 400,000 files. With another seat off, the office had no leader. `admin recover` advised `--before`, which emptied the store.

**Cause.** Any two ends of a process in one entry passed for proof that the entry kills, and the verdict lasted until the next restart. The command advised on one peer's word, and `--before` undid acknowledged changes without asking.

**Fix.** The verdict is now only a pause (`ReplayPause`): 15 s, doubled for each further stop, after which the seat tries again. The command advises a restart first, and names `--before` only if nobody has seen that entry or a later change applied. If somebody has, `--before` needs `--from`. A stop in a superseded epoch's log blocks no recovery.

**Test.** `RecoveryTest.aSeatThatIsKilledAgainAndAgainInASoundEntryVotesAgainByItself` and `SourceChoiceTest.leavingOutAnEntryIsAdvisedAndDoneUnaskedOnlyIfNobodyHasSeenItApplied`. In the tester's script the office now comes back by itself.

**Cost.** Two stops in one entry still delay that seat by 15 s. An entry that does kill now kills again after each pause, unless a recovery has frozen the seat by then.

**On the way.** Not counting orderly stops was considered and left out. It does nothing for kills and power cuts, and an entry that hangs a seat is ended by just such stops.
