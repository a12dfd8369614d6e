# Names from the field

Many classes had names that told an expert nothing, and some names were used three times. They now have the field's words.
Older entries of this journal use the old ones. Names that users see, such as seat and peer, have stayed.

| Was | Is |
|---|---|
| `core.jobs.Hand` | `WorkerState` |
| `core.jobs.Office` | `SchedulerContext` |
| `core.jobs.Feed` | `MapOutputFeed` |
| `core.jobs.Homes` | `ReducerAssignment` |
| `core.jobs.Stopwatch` | `Speculator` |
| `core.jobs.Pace` | `TaskDurations` |
| `core.jobs.Story` | `JobHistory` |
| `core.jobs.Bulletin` | `JobStatusView` |
| `core.jobs.Chronicle` | `AttemptTimeline` |
| `core.jobs.Gazette` | `JobEventLog` |
| `core.jobs.Strikes` | `RetryBudget` |
| `core.jobs.Suspects` | `PeerBlocklist` |
| `core.jobs.Veterans` | `WarmWorkers` |
| `core.jobs.Losses` | `LostOutputs` |
| `core.jobs.Run` | `JobExecution` |
| `core.node.Agenda` | `TaskSlots` |
| `core.node.Attendance` | `SessionClient` |
| `core.roster.Roster` | `SessionManager` |
| `core.access.Porter` | `Authorizer` |
| `core.access.Register` | `PrincipalRegistry` |
| `core.seats.Chair` | `MembershipManager` |
| `core.seats.Reign` | `LeaderLog` |
| `core.seats.Tenure` | `RaftMemberLifecycle` |
| `core.seats.Turnout` | `FollowerProgress` |
| `core.seats.RollCall` | `QuorumStatus` |
| `core.seats.Doubt` | `StaleLogGuard` |
| `core.seats.Courier` | `RaftTransport` |
| `core.seats.Archivist` | `MetadataBackupSender` |
| `core.seats.Keeper` | `MetadataBackupReceiver` |
| `core.seats.CopyShelf` | `MetadataBackupStore` |
| `core.store.Custody` | `ReplicaReports` |
| `core.store.Inquiries` | `StoreQueries` |
| `core.store.Whereabouts` | `ObjectLocations` |
| `core.store.Errand` | `RepairTask` |
| `core.store.Underway` | `PendingRepairs` |
| `core.store.Inspector` | `RedundancyMonitor` |
| `core.store.Shelves` | `ObjectsByPeer` |
| `core.store.Node` | `Inode` |
| `core.store.Habits` | `AvailabilityHistory` |
| `core.store.Cauchy` | `ReedSolomon` |
| `format.wire.Victory` | `TaskWon` |
| `format.wire.Setback` | `TaskFailed` |

A second round came with [the split of `core`](layout.md). `ArchitectureTest` now fails if two classes share a name.

| Was | Is |
|---|---|
| `cli.dashboard.Census` | `CensusTotals` |
| `cli.dashboard.Readings` | `DashboardData` |
| `cli.gateway.Dates` | `ModifiedDates` |
| `cli.gateway.Reads` | `ObjectReads` |
| `cli.text.Table` | `TextTable` |
| `client.Patience` | `RetryPacer` |
| `client.get.Batch` | `ChunkBatch` |
| `client.get.Loans` | `ChunkLoans` |
| `client.put.Source` | `PutSource` |
| `client.salvage.Jigsaw` | `FileReassembler` |
| `core.jobs.Crews` | `EligibleWorkers` |
| `core.jobs.Disputes` | `MapDisagreements` |
| `core.jobs.Forecast` | `JobForecast` |
| `core.jobs.Headway` | `JobStallDetector` |
| `core.jobs.Job` | `LoggedJob` |
| `core.jobs.Setbacks` | `FailureClassifier` |
| `core.jobs.Standstills` | `StalledFetchDetector` |
| `core.jobs.Tokens` | `SubmitTokens` |
| `core.jobs.Victories` | `WinnerRecords` |
| `core.seats.Inquiries` | `MembershipProbe` |
| `core.seats.Journal` | `RaftLogStore` |
| `core.seats.LogTail` | `RetainedEntries` |
| `core.seats.Machine` | `RaftStateMachine` |
| `core.seats.Stake` | `DurabilityLevel` |
| `core.seats.Twins` | `DuplicateMemberDetector` |
| `core.store.Census` | `RedundancyCensus` |
| `core.store.Checker` | `FileChecker` |
| `core.store.Errand` | `TagDelivery` |
| `core.store.Group` | `ParityGroup` |
| `core.store.Groups` | `ParityGroups` |
| `core.store.Handovers` | `DecommissionCheck` |
| `core.store.Holdings` | `ObjectLifecycle` |
| `core.store.Kind` | `ObjectPurpose` |
| `core.store.Layout` | `RedundancyPolicy` |
| `core.store.Pages` | `PagedAnswers` |
| `core.store.Peer` | `PeerRecord` |
| `core.store.Rings` | `TagRings` |
| `core.store.Waiter` | `PendingReply` |
| `core.store.Witnesses` | `ReplicaVerifier` |
| `engine.process.Undertaker` | `OrphanReaper` |
| `engine.shuffle.Faults` | `ShuffleFaults` |
| `engine.shuffle.Layout` | `RecordLayout` |
| `engine.stream.ExitStatus` | `ScriptExit` |
| `engine.stream.Fields` | `LineFields` |
| `engine.worker.Link` | `WorkerChannel` |
| `lab.audit.Call` | `ShelfCall` |
| `lab.audit.Content` | `NumberedRecords` |
| `lab.crowd.Shelf` | `StandInDisk` |
| `lab.local.Layout` | `ClusterFolders` |
| `lab.local.PeerCommand` | `PeerCommandLine` |
| `lab.local.Probe` | `StartupProbe` |
| `lab.night.Demand` | `ResourceDemand` |
| `lab.night.History` | `StoredHistory` |
| `lab.night.Keys` | `ClaimKeys` |
| `lab.night.MapRun` | `ModelledMap` |
| `lab.night.Pc` | `NightPc` |
| `lab.night.ReduceRun` | `ModelledReduce` |
| `lab.night.Seat` | `NightSeat` |
| `lab.office.Desk` | `StoragePc` |
| `lab.office.Forecast` | `OfficeForecast` |
| `lab.office.KeptRuns` | `KeptFiles` |
| `lab.office.Office` | `StorageOffice` |
| `lab.office.Store` | `ModelledStore` |
| `lab.sim.trial.Faults` | `FaultInjector` |
| `lab.sim.trial.History` | `AgreedLog` |
| `lab.sim.trial.Names` | `NamespaceModel` |
| `lab.sim.trial.Readings` | `DeletionCheck` |
| `lab.sim.trial.Trace` | `TrialLog` |
| `peer.Main` | `PeerMain` |
| `peer.owner.Probe` | `CommandResult` |
| `peer.seat.Hardware` | `MachineIdentity` |
| `transfer.Piece` | `ObjectSlice` |
| `transfer.Placer` | `PlacementClient` |
