# Two releases in one office

Release 0.4.0 replaced this with [one release at a time](one-release.md).

Feature level 2 is the first real use of [the levels](feature-levels.md). It also changes what tasks emit: how files are read, what a script's folder and number are, and where one partitioner puts keys. A job that mixed both releases' tasks could give an answer that neither would.

## Tasks

The rule is that a job's winners are all of one release. The older leader can't be taught that, so it must never see a mix.

- A newer peer offers an older leader no slots.
- A newer leader gives the work to the older PCs for as long as any seat or standby is older, since one of those may lead next. After that it gives it to the newer ones.
- It marks each winner with its release, and before it logs one, revokes those of the other.
- Nothing is kept or reused at level 1. A state is named after the leader's release, and might hold the older one's runs.

| Option | Why not |
|---|---|
| A full stop | 4,000 PCs can't be stopped, and the last release promised a rollout |
| Tasks only on the leader's release | Leadership can pass back to an older seat in mid-job, which then finishes the job with its own PCs |
| No tasks until every seat is upgraded | Safe and simple, but a small office, where every PC is a seat, would run nothing during a rollout |
| Each job on the release that has most slots | The older leader again, and a mark on the job, which level 1 has no place for |

The mark is a field that the older seats don't know. They keep such a field, and write it last, so its number is the highest in its message, and both releases' snapshots have the same bytes.

An older PC [has no vote](bugs/older_leader_mixes_two_releases.md) while a job holds newer work (a seat that goes back then takes its log for damaged). The cost is capacity: during a rollout only one release's PCs work.

## Folders

The first two releases check the same label, and the first destroys the second's objects. A folder with no such object is relabelled at once. One that has some keeps its label until level 2, which leaves the promised way back and makes nothing worse. No file in a peer's folder tells which of the two last ran there, so the objects are the evidence.

## Clients

A request names the level that its sender knows, and a connection starts with a greeting. Neither earlier release names itself in a request, so at level 1 both are served, except for answers with a second page. At level 2 both are refused.
