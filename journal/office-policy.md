# One policy for the office

Every promise to an owner was a line in a file on each PC, read at start. Changing one meant 4,000 edits and restarts.

The policy is now a logged list of keys and values, with a table of subnets. The leader checks a change before it logs it, so
replaying never depends on what a later release accepts. A peer's `Hello` names the version that it has, and one with
another gets the whole policy on its next heartbeat: one log record, and no new message or connection.

These choices were reasoned, not measured against each other.

| Question | Choice | Rejected |
|---|---|---|
| How a peer changes its slots | It stops its attempts and opens a new session, in a turn of its own, 200 PCs a second | Restarting the peer: every seat would go at 08:00. Changing slots within a session: orders in flight would need new rules, and a new session already fences them |
| Who keeps the hours | Each PC, by its clock | The scheduler. It would be instant and cost no session, but needs a time zone and must know which PCs have owners |
| A free PC in working hours | It serves data | Standing aside: there would be no leader to end the hours or a pause |
| A PC that is in use | It hears when it is next free | A caretaker that polls: a JVM and a handshake on the owner's time |
| Policy against a PC's own line | The lower allowance | The policy always: 16 slots on a PC with four cores |
| A re-imaged PC | A token made with `--rejoin`, refused while the old name runs or has an only copy | Any token: by day most PCs are absent, so one repeated host name would revoke a sound PC |
| Joining twice | An enrolled folder is left alone. The key is kept before the leader is asked, so a join that was cut off can ask again | |
| Revoking many | 25 in a record, all or none, with only copies and seats counted over those together | One record each: a new list of revocations for every PC each time. One for all: it holds up the seats |

The protocol number had already risen since 0.1.0, so none of this needs a second feature level. But 0.1.0's log must replay to what its
snapshots hold, or seats would disagree. So a peer's invitation and last sighting are kept only for peers of a later release.

## What a pause costs the leader

One run of `bench/coordinator office --peers 1000 --objects 18000`, on a machine with four times as many busy threads as cores. The policy had 100 subnets.

| Step | Seconds | Leader's cores | Longest wait for a commit |
|---|---|---|---|
| Calm, with the benchmark's steady renames | 30 | 1.05 | 307 ms |
| Pause, until no peer had a slot | 7.1 | 1.18 | 432 ms |
| Resume | 9.1 | 1.19 | 998 ms |

Each peer opened one new session. It has not been run with 4,000 peers or a full catalogue.

## In detail

A running peer whose place changes reconnects.
