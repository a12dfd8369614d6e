# The first run, which later versions are measured against

Commit `5909be2` (tag `first-run`) is the first that has both the whole job and its benchmark command:

    bench/risk

That generates 8 GB of claims (seed 1), puts them on 12 peers pinned to two cores each, runs the risk job in
about 360 maps once cold and three times warm, and checks each answer against DuckDB. The command and its last
line stay the same from version to version.

On a virtual machine with 32 AMD EPYC cores that ran nothing else, in three runs:

| Commit | Cold, s | Warm, s (median of three) | Put, s |
|---|---|---|---|
| `5909be2` | 16.36, 12.53, 12.12 | 7.14, 6.86, 7.51 | 21.4, 25.7, 19.7 |
| `75544a3`, run alternately with it | 10.28, 11.22, 6.97 | 4.82, 6.62, 4.53 | 15.1, 21.9, 26.4 |

Every answer was right. The machine's host had other tenants: its virtual cores waited 95 to 446 s in all in
each run of about 150 s, which is why the same commit's times differ by a half.

## How it came to work at the first try

The messages (`format/src/main/protobuf`) and the ports of `core` were written before any code that uses them,
and the parts were then built side by side. Two choices made that possible. The engine sees only files, so it
needed no network to be tested. And a peer asks the leader where to read and write with the same requests as a
client, so one transfer module serves both.
