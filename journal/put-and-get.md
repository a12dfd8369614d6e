# Putting and getting in bounded memory

## The problem

One command must serve a file of terabytes and ten thousand files of a kilobyte. Large chunks want a
few threads, because each holds 22 MB and compresses for tens of milliseconds. Tiny ones want a
hundred, because each waits for three syncs.

## The design

One budget in bytes limits the chunks in flight, and no chunk counts for less than 1/128 of it. That
gives about 11 large chunks or 128 tiny ones, with no setting. One thread records finished chunks
with the coordinator; those that finish during a request go together in the next.

## Measured

Generated claims, six local peers, a 32-core VM at a load average of 30 to 60. The times are too
noisy to rank, and say little of an idle machine.

| Put | Seconds | Peak RSS, GB |
|---|---|---|
| 1 GB, each file with its own buffers, budget 512 MB | 4.75, 4.54 | 1.40, 1.33 |
| 1 GB, buffers shared between files, 512 MB (chosen) | 3.98, 3.57 | 0.97, 0.96 |
| 1 GB, shared, 256 MB | 4.35, 3.42 | 0.77, 0.79 |
| 2 GB, shared, 512 MB | 4.15, 7.72 | 0.99, 0.97 |
| 2 GB, shared, 256 MB | 6.83, 5.26 | 0.82, 0.81 |
| 1 GB, heap capped at 200 MB | 9.74 | 0.29 |

The first version reused buffers within a file only. Claims come in files of four chunks, so it
hardly reused any. Halving the budget saved less than expected: the JVM gives this machine a young
generation of 540 MB, which is touched in full either way. The larger budget stays because it lets
more cores compress, though these runs could not show that gain.

A get of 1 GB took 2.0 to 2.8 s. In a put, 63% of the Java samples were in zstd, and the JIT compiler
used 2.9 of 12 CPU-s. Ten thousand files of 0.9 kB took 8 to 10 s to put and 2.4 to 4.3 s to get; more
than half of the client's CPU time for that put was the JIT compiler's.

## Small files share an object

Ten thousand files of 1 kB were 30,000 synced writes. The peers spent more on them than the client did, and
each then needed parity. Now up to 128 of them lie end to end in one object, on which each has a hold.
Placement, repair and parity didn't change, since they only see objects.

| 10,000 files, six peers, a load of 90 to 150 | Seconds | Client's CPU | Peers' CPU |
|---|---|---|---|
| An object each | 5.7, 6.5 | 19.3 | 32.0 |
| Shared | 5.0, 4.0, 4.4, 6.9 | 8.5, 9.2 | 5.6, 4.2 |

The load hides the gain in seconds. A section for each file would have let a reader decode its own alone, but
the files would compress apart, and every fetch would need to know sections. Instead a reader decodes up to 256 KiB
for one file. The first `cat` did so for each, and took 7.0 CPU-s and 810 MB; keeping the last frame made that
4.7 and 270. The price is that a removed file's bytes stay while any neighbour does.

## Filling a port

With the client behind a 1 Gb/s port of its own and eleven peers, 700 MB of random bytes took 7.9 and 8.2 s to
put, and 7.0 and 8.5 s to get, at a load of about 40. The port allows 5.6 s, and the command starts in 0.7 s.
The port carries only the stored bytes, once. Claims are stored at a quarter of their size, so for them the
client's processor is the limit: 500 MB took 5.2 and 4.4 s. Compiling with C1 alone made one such get 2.5 s against
4.3 and 6.9 s, but at a load of 120, which starves the optimising compiler. That was too little to change it on.

## Resuming without mixing two versions

A resumed put trusts the chunks that arrived, so it must know that the files are the same. Size and
modification time are not enough: `touch -r` and `rsync -t` set the time back. A digest of the content
would need a whole pass before the first byte is sent. The fingerprint therefore adds the inode's
change time where the system has one. A `chmod` then costs a fresh start, which is the safe error.

## Found by driving the commands

- `cat a dir`, with `a` inside `dir`, crashed: a fetched chunk was freed after its first use.
- `ls >/dev/full` exited 0, because `PrintStream` swallows errors. Results are now written directly.
- Reading the code showed that a `--token` reused with another `--output` would have joined the old job and reported success for
  an output that nobody wrote. It is refused.

## In detail

A `get` that is killed may leave a `.deskfarm-get-*` folder, which you can remove.
