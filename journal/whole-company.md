# The whole company's night, and three stalls

All figures are single nights of `sim --full-size`, with seed 1, on a shared machine.

## Does a twentieth stand for the whole?

Not well. A twentieth of the campus took 19.6 minutes with [these changes to the end of a job](night-across-buildings.md), and all 10,000 PCs took **28.8**. The target is 20, and the roofline 11.

- From the 800th second the floors' links of the two full buildings were over 80% busy, and the third building's disks 92%. With sixteen floors most bytes leave their floor; with two or four, fewer do. The job also read 75 TB to rebuild chunks.
- 86% was mapped at 1,080 s, the first ranges were done at 1,440, and the commit came at 1,730. No finished map ran again.
- Those changes had gained two minutes at a twentieth. At full size they gained nothing by 810 s (60.8% mapped, against 61.5%). The run without them was stopped at 84%, so the ends can't be compared.
- The leader used 1.5 cores, which one thread doesn't have. The model doesn't slow the job for that.

The whole city took 52.7 minutes, where a twentieth had taken 36.8; its roofline is 31.5.
A twentieth's next night took **7.5 minutes** with all the changes below. An earlier build had given 5.3, and the difference was not traced.

## A dark building

One such night, at a twentieth, had been stopped at 89%, with 583 attempts storing. It was no deadlock: played on, the night commits in 112 minutes.
A list of free room by site showed the cause. The building that stays in use had 0.5 TB free, and got 51% of the keys, which need 3.3 TB.
It was full within 700 s. Its runs were then stored in the other building, and crossed back to be gathered.

| Each row adds to the one above | Its share of the keys | Result |
|---|---|---|
| As it was | 51% | 112 min; 666 finished maps ran again |
| Where every zone is short of room, keys go by room. The shortfalls had been summed, so all shares tied | 83% | **Worse:** stopped at 78% mapped, after 67 min |
| PCs that are arriving bring the room of the emptiest, and not the mean | 83% | The same shares, so it was stopped. [Since undone](nights-again.md#the-campus) |
| The job waits for woken PCs also where buildings are equally empty | | **53.5 min;** none ran again |

**The wrong guess** was that the shares had been cut after the waking. They were cut after 2 s, since both buildings had the same part of their PCs present, and the job waited only if those differed.
At that moment the building that would fill had the least room. The last change was not timed without the two before it.
In a test of 24 PCs it takes a job from 1,646 s to under 300. Floors that look alike still don't wait.

## One PC taken for a wave

With [files of a day's claims](night-tails.md), a test of 24 PCs took 529 s. The new draw of holders left some input out of reach, so one PC was called at once, and the others only later.
That one was a tenth of the office, so its arrival passed for the whole wave. The bands were cut too soon, and a sixth of the keys went behind a 5 Mb/s link.

A job that waits for woken PCs now has them all called, and no wave is over before a PC of the largest batch has come. Together they give 94 s; they were not timed apart.

## A leader that never rested

The night that makes a twentieth's kept state stopped its own clock at 86%. [The scheduler repeated one pass without end](bugs/pass_repeats_vain_looks.md).

## Left

The floors' links and the rebuilding at full size; the leader's CPU; the first night after a put at noon; and 4.26 copies with a site dark.
