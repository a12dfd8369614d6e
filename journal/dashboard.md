# What the dashboard may cost the coordinator

The leader decides everything on one thread, and 4,000 peers should stay small. So the page is served by
the user's own command, and the question for each panel was how little the leader could do for it. The
rejected options below were reasoned about, and not built.

| Panel | Chosen | Rejected |
|---|---|---|
| Timeline | One ring of the last 20,000 attempts in the leader's memory. The page merges answers by attempt, so an open page survives a failover. | In the log: every seat and snapshot would carry what no answer depends on. A ring for each job: 1,000 jobs may run, so it isn't bounded. |
| Data closest to loss | A walk over the object table, 5,000 rows for each request. The caller keeps the place, so it costs nothing when nobody looks. | The repair queue's lines: they leave out the worst case, a chunk that is out of reach, because nothing can be done for it. `fsck /`: one pause of the leader for millions of chunks. Counters: each departure would have to visit every parity group that it touches. |
| Tonight's input | The catalogue check that `fsck --quick` makes | A forecast: the leader did not then learn PCs' [habits](habits.md) |
| Metrics | Summed by floor in the command, written by Prometheus's own library | A port on each peer: 4,000 targets that are mostly down, and a listener outside mutual TLS |

The walk can't name files, because objects don't point back to them. It names PCs instead, which is
what an operator can act on: keep these on, bring those back.

## The page

It is four small scripts with no framework, so there is no build step and nothing to fetch. Tiles are
elements that are touched only when they change; the timeline is a canvas.

With a made-up office of 4,000 PCs and 20,000 attempts, in headless Chromium on a busy 32-core server,
the map appeared after 0.8 s, and the longest pause of the page in about 10 s was 130 ms. A reading of the
office is 0.5 MB of JSON and one of the timeline 2 MB, on loopback. So paging and deltas were left out.
The leader's side has not been timed at that size.

## What it showed at once

In docs/dashboard.png, PC 3 returns in mid-job and takes a map while still cold. Every other PC is idle
for about a second, until a backup on PC 8 finishes that map.

## Outages

A job's time with no leader showed nowhere. A new leader can't say how long there was none, since every PC may have been off. But a leader logs the time
every 10 s, so each seat counts a longer silence in the log against the running jobs. That misses outages under 12 s, and needs no record.

## In detail

### The page, its guards and its costs

| Task timeline | Each attempt, on its PC's row, from its order until its result is logged. That includes fetching and storing, so attempts on one slot overlap. Pale ones are still running. |

Busy means present with no slots, as a PC is that [serves data while its owner works](../docs/owners.md). One
that has vanished for its owner shows as away.

With no leader, the page greys out and names the missing seats. It does so too if the command has not answered for 12 s.
Text that you have selected is not refreshed.

### Who can see it

The command reads the cluster with your credentials, and changes nothing. It listens on 127.0.0.1
only. The link holds a random 256-bit secret, new at each start, which keeps out other accounts on the
PC. A request whose `Host` is not `127.0.0.1` or `localhost` is refused, so a web site can't reach it
through a name of its own. From another PC, use `--port` and an SSH tunnel.

The page loads nothing from elsewhere. Names and failure messages only ever become text nodes, and the
content security policy has the browser enforce both.

### Cost and limits

Peers open no port and run no thread for the dashboard. The leader keeps the last 20,000 attempts, of
all jobs together, in its memory. A new leader starts with none; a page that is open keeps what it has
seen of the job that it shows, and counts the attempts that were lost with the leader.

The page refreshes every 1 to 5 s. The count of chunks is taken 5,000 objects at a time, so it is no
snapshot. It and the check of the input are repeated after ten times as long as they took, and 30 s at
most. Checking an `--input` occupies the leader in proportion to its size, as `fsck --quick` does.

With a made-up office of 4,000 PCs and 20,000 attempts, headless Chromium on a busy 32-core server shows
the map in 0.8 s, and never pauses for more than 130 ms. The leader's side has not been timed at that
size.
