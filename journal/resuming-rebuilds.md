# Rebuilds that outlast their sources

## The problem

Both of [the first storms on 1,000 peers](fleet-runs.md) lost their quorum, which hid whatever came next. So we played the Fleet in the full-size model, whose leader never falls:

    deskfarm sim --full-size --peers 1000 --cores 1 --core-speed 0.25 --data 200GB --trunk-gbit 5 \
        --maps 9000 --reducers 400 --start warm --office calm --trace storm.csv

With a span of 25 s, 99.6% of the input was mapped after 30 s, and the rest took until 72. Those maps were all fetching. With half of the peers away, one chunk in 16 has no holder and is rebuilt from 32 others.
Each peer leaves or falls asleep at 1.6% a second, so a rebuild of 5 s keeps all its sources one time in 13. Any other started again from its first byte.

## Options

Seconds, and finished maps that ran again, of about 9,150. Each is one simulated run. The calm job takes 29 s.

| | Early exodus | Mid | Late |
|---|---|---|---|
| Before | 126; 73 | 106; 327 | 75; 181 |
| **A rebuild carries on from the byte that it has reached** | 75; 61 | 77; 338 | 78; 228 |
| That, and the input's last copies are rescued while churn is fast | 74; 67 | 83; 367 | |
| That, and runs are [renewed](renewal.md) only at their last copy | 92; 258 | 98; 666 | |

The code works byte by byte, so any recipe continues any other. A source reads the skipped bytes too, for their checksums, but doesn't send them.
Only readers carry on. Repair has no job waiting, and new parity has no checksum that would catch the unchecked last bytes of a source that left.

**A wrong guess:** that rescuing the input would pay, since a copy costs a 32nd of a rebuild. But a quarter of all chunks are down to one copy, most have been mapped already, and they compete with the runs.

Renewing runs at two copies lost on 100 peers. At this size it wins, as we had hoped.

## What is left

A late exodus gains nothing. There, and in the last 25 s of the others, the tail is reduces that lose their PC, gather again, and may then wait for a rerun.
