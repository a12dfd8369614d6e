# Does the office model predict a real run?

The model's job is a flow of bytes through cores, disks and links. To test it, it was taught to describe
the benchmarks' beds, and these predictions were committed before any Fleet run had been made. One older
Two floors run was known: 26.1 s cold and 15.5 s warm. No constant comes from either bed.

| Bed | `deskfarm sim --office calm --nights 1` with | Cold, s | `--warm`, s |
|---|---|---|---|
| Two floors | `--peers 24 --cores 1 --data 16GB --trunk-gbit 0.12 --disk-speed 1GB` | 17.4 | 14.9 |
| Fleet | `--peers 1000 --cores 0.2 --data 200GB --chunks 9000 --trunk-gbit 5` | 29.3 | 16.9 |

Claims were then stored as tables, which changed three constants: compression to 4.2, the shuffle to 0.13
and a GB to 9 CPU seconds. The predictions were made again, still before seeing any newer run:

| Bed | Cold, s | `--warm`, s |
|---|---|---|
| Two floors | 15.2 | 12.1 |
| Fleet | 27.6 | 14.6 |
