# One version for a query

A client plans on what it has opened, and the leader admits the plan if that still holds. Three things were wrong.

**What the version covers.** Files with no objects had one version, whatever their columns. `Inode.version` is stored with jobs, so it can't change. A second hash, of when each file was written, is added only for clients' checks. Folders remember it, as they do the first.

**When it is checked.** A waiting query carries its views' text, so their versions are checked again at its start. Expanding them in the planning task would avoid that failure, but the query's tables are frozen before that task runs.

**A busy writer.** If it commits more often than a reader can plan, all 20 tries fail.

| Option | Outcome |
|---|---|
| Admit any recent version | The trash keeps only two, and an erasure purges those |
| Fall back on a job | It avoids the round of 100 ms, but not the planning |
| Have a task plan it | That exists only for a `SELECT` with an output |
| **Check a direct query on arrival** | The round then only confirms the leader and the rights. That is enough for plans of a few milliseconds |
| **Have new writers wait** | From its third failure, a reader asks for twice its last try and 250 ms. It isn't logged, and no writer waits over a minute |

A put or a job that has begun isn't held. So many long ones that end in a steady stream can still fail a reader.
