# Quotas and alerts

## The problem

One analyst filled a test office's disks. The next day's put was refused, a job of high priority stalled, `df` didn't say who had the room, and none of the manual's four alerts would have fired.
These choices were weighed on paper, and only the first column was built.

| Choice | Rejected |
|---|---|
| A quota counts bytes as `ls` does | Bytes on disk. They change with repair, and a put couldn't be refused before it is sent |
| By default a user may have as much as is left for all others, as a switch shares its buffers | A fixed share, which is too small for 5 analysts and too large for 500. A reserve for the night alone, with which one analyst shuts out the rest |
| That default goes by packed bytes, and takes absent PCs to be like present ones | Present disks alone: every quota would shrink to a quarter each morning |
| A granted priority lifts the default | No exception. Whoever runs the night owns most of the store, and would be stopped by the upgrade |
| Whoever wrote a file pays | Its owner. Any folder that an administrator shares for writing would be free room, and `chown` would spend another's quota |
| Three running sums, for the tree, the trash and snapshots, in no snapshot | A sum in each folder, which costs memory and has more ways to go stale. The price is one more walk of what is moved |
| The leader decides | Refusing in `apply`, which would make the rule part of the log's meaning |
| A job over the quota fails, and is looked at twice a second and before its commit | Waiting, or keeping its work for a retry. Both keep the room that the night needs |
| An interrupted put gives way to its user's next one, if that is enough | Counting it for its full day, when no command can remove it |

A task's output counts only once the task has finished, so a job can pass its quota by one wave of tasks.

## Alerts

A monitor has one request of its own, which leaves out every name. Letting it call `status` and `job list` was less code, but those have users, addresses and paths.
One rule needs no diagnosis from the leader: a job whose best progress is no better than half an hour before. A count of changes was rejected, since progress also falls when work is lost.
Rules on chunks use a minimum over hours and not `for`, which a minute without a leader would start again.

## In the simulator

Three clients merge into one folder while the quota changes, and a model follows the log. Its first version also asked that each refused merge deserved it, and 7 of 12 seeds failed.
The model was wrong: a refusal is logged without its names. That check was dropped, and is now back on the client's side, which knows the names. A refusal must fit the quota, the lease or the kept files at some moment since it was asked. One for absent holders isn't judged, nor whether a silent put should have given way.
It found no fault in the product, but one in the simulated client: every merge that only removed files had been malformed, and so never tested.
