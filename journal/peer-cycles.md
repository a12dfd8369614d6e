# The peers' cycles

A warm risk job of 8 GB cost 12 peers 32 CPU seconds. **After the changes below a cold job costs them a quarter less, and a warm
one the same as before.** The targets, 2.5 s for each GB moved and 5 s for each GB of input on the Fleet, are missed.

## Roofline and profile

The job moves about 3 GB. A bare hop of TLS, checksum and synced write costs 1.5 to 2 s a GB, so the floor is 5 or 6 s.

The profiles are of 8 peers with an installed peer's options, 2 GB and 124 tasks, on a loaded machine. About a quarter of the time
grew with the bytes. The rest went with tasks and objects: 1,500 maps of the same input cost six times as much. The kernel had
40%, Java 40%, the compiler 8% and BoringSSL 7%. A task caused 380 context switches, and no part of the profile was over a tenth.
With two floors a map stores two objects, so the job made 648 files, each with two syncs.

## Trials

Two clusters took turns, job by job, at a load of 25 to 130. Figures are the peers' CPU seconds, and gaps under 15% are within the noise.

| Change | Cold | Warm, mean | Switches |
|---|---|---|---|
| Frames of 512 KiB, pooled platform threads, reused folders, fewer measures of free space (`aa0b3a8`) | 16.2 to 14.9 | 8.6 to 8.0 | 50,000 to 35,000 |
| Of that, platform threads in place of virtual ones | 15.0 to 13.6 | 7.0 to 6.8 | 40,000 to 35,000 |
| Wins logged in batches of 80 ms, and retired with the next order (`e825d0e`) | 15.0 to 11.8 | 6.9 to 6.3 | 35,000 to 28,000 |
| On 40 peers: native checks of certificates in both directions, and rarer writes of the directory (`6075f43`) | 85 to 71 | 31 to 33 | 123,000 to 110,000 |
| The same, with the clusters swapped | 81 to 90 | 28 to 27 | 102,000 in both |
| Huge pages: dropped | 16.4 to 16.4 | 11.0 to 11.6 | |
| Less inlining: dropped | 16.5 to 15.7 | 8.7 to 10.0 | |
| Compile thresholds at a fifth: dropped | 16.4 to 18.8 | 9.1 to 8.3 | |
| Compile thresholds four times as high: dropped | 20.6 to 16.4 | 7.4 to 8.8 | |

So `6075f43` has shown no gain. It stays because what it removes was 7% of a profile of 104 peers.

## On a quiet machine

8 GB in 364 maps on 12 pinned peers, with three clusters of each build in turn. The later build also has work on the engine and the
scheduler, so its seconds are not due to these changes alone. Only the counts of output records were compared, and they were equal.

| | `e9a2ba6` | `eef7f79` |
|---|---|---|
| Peers' CPU seconds, cold | 46.9, 43.8, 46.0 | 35.6, 32.2, 34.9 |
| The same, warm: medians of four | 32.0, 29.6, 32.3 | 33.0, 31.0, 30.9 |
| Seconds, cold | 6.4, 6.3, 6.5 | 4.8, 4.2, 4.8 |
| First map done in a warm job, s | 0.12 to 0.44 | 0.30 to 0.66 |

**The warm gain of the trials did not appear here, and the reason is not known.** A warm job now costs nearly what a cold one does, and its
first map is logged about 0.4 s later, of which batching explains 0.08. Each warm job began while the last one's runs were being deleted and
its output protected. The disk is ext4 with what appears to be no journal, where creating a file searches the inodes that were deleted lately: that search was
4 to 7% of the loaded profiles. A profile of the first half second on a quiet machine is the next step.

## Gathered pieces in memory

On Desks, gathered pieces were 47 of 410 GB of disk traffic, although they are never synced: Linux writes any file back within half a
minute. They now go to `/dev/shm`, [within a limit](../docs/owners.md#allowances) (`eef7f79`). The saving was not measured with this change alone.

| Option | Verdict |
|---|---|
| The peer's own memory, written out as the reduce starts | Portable, and ends with the process. But it is a second copy, and a long reduce's file is written back anyway. Not built |
| Nameless files in memory | A confined worker can't open them through `/proc`. Not built |
| **Named files in `/dev/shm`** | No change to the worker. They outlast a killed peer, so the caretaker, the next peer, `deskfarm local` and systemd each free them. Linux only |

## Not built

- **Many runs in one file,** with one sync for all. By the profile it would save about 7% with 22 MB maps and 15% with tiny ones, for a new stored format.
- **Receiving on the network thread.** A write to a busy disk would hold up the pings that tell a slow PC from a frozen one.
- **The start-up cache for installed peers.** It [costs 30 MB all day](crowds.md#the-idle-peer).

Reduces waited 1 to 15 ms for their last pieces on average, so there was no gap to cut between the last win and their start.

## The idle peer

`bench/coordinator idle --minutes 2` at `6075f43`, once, on a loaded machine: a desktop's peer had 123 MB and 0.62% of a core after a
job. The earlier figures, after three minutes, were 117 MB and 0.50%. Which of the changes between those builds added the 6 MB is not known.
