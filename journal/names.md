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
