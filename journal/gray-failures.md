# PCs that answer pings but move no data

## The problem

A transfer gave up on silence, but waited five minutes for a peer whose network thread still answered. One of ten PCs was made ill, and 200 MB were read, run and put.
Each peer had a network namespace with a 1 Gb/s port, on eight cores of a heavily loaded machine. Seconds, one run each; the limit was 25.

| The PC | Before: get, job, put | After |
|---|---|---|
| Is well | 1.9, 1.6, 2.5 | 1.7, 1.6, 2.4 |
| Has a 10 Mb/s port | 1.6, 6.1, 8.8 | 1.9, 3.3, 3.3 |
| Takes no connections | 2.5, 3.8, 3.8 | 1.9, 4.3, 3.7 |
| Makes none | 1.6, 5.3, 2.2 | 2.0, 3.3, 3.5 |
| Reaches only the leader | 1.8, 5.5, 3.4 | 1.9, 2.3, 2.4 |
| Has 2% of a core | 1.7, 2.6, 3.3 | 1.6, 2.4, 3.9 |
| Has a 500 kB/s disk | 14.4, 10.5, 13.6 | 1.6, 2.2, 2.6 |
| Has a 1 kB/s disk | 1.8, over, over | 1.5, 2.5, 3.1 |
| Has a frozen file system | 2.2, over, 3.7 | 1.7, 1.2, 2.3 |

The kinds followed each other on one cluster, so in the later rows the leader may still have suspected that PC. Later, at d26f0b3, four kinds each had a new cluster and two rounds. The machine's load was 60 to 120, which hides small losses.

| The PC | Get, job and put when well | The worse round when ill |
|---|---|---|
| Has a 10 Mb/s port | 4.5, 2.4, 4.3 | 3.6, 3.4, 4.7 |
| Takes no connections | 5.1, 4.1, 6.6 | 5.8, 4.8, 6.0 |
| Makes none | 4.3, 3.6, 5.2 | 4.1, 3.8, 5.2 |
| Has a frozen file system | 3.0, 2.0, 3.5 | 3.0, 2.8, 3.7 |

## Giving up on a slow peer

| Option | Verdict |
|---|---|
| A least rate | A paced trunk or a client's own thin line is rightly slower than an ill PC |
| Racing a second transfer | Not built. It doubles the bytes just when links are full, and a chained write can't tell whom to race |
| **Compare with this process's other peers, and start again elsewhere** | When all are slow, nobody is given up |

In a chain, everyone upstream waits for the slow one. HDFS gives each hop a longer limit than the next. Here that would have made the first hop's limit 2.25 s, since a relay may wait 1.25 s for a
connection. So a relay tells its writer of each tenth of a second for which it waits, and one limit of 0.75 s serves every hop.

## One suspicion

Each peer would have to find the ill PC for itself, in each phase of a job, and the scheduler would go on giving it tasks. So peers report failed transfers, and the leader treats a peer that two report
just as one that has missed its heartbeats: no tasks, backups for those that it has, and last choice as a holder. It does not call off transfers with it, since it may hold an only copy.

## The rules for 100 peers or more

The office's size was published in hundreds, and a dozen rules changed at 100. What each had been worth is from [the Fleet's runs](fleet.md), which were not repeated.

| Rule | Was worth | Now |
|---|---|---|
| Four times the patience with a peer | 90 false departures in two jobs on 100 starved peers | It grows evenly from 25 peers to 100 |
| A short patience for readers "in a storm" | 1.3 s for a sleeper, not 3.75 | Gone: gatherers now overtake a slow read. A peer that has just failed gets the short patience |
| Writers avoid targets that are 8 s behind | Not measured | Replaced by the comparison above |
| Taking turns to call on a new leader; a report shows that the leader is awake; readers aren't told of a sleeper | | At every size |
| Word of a silent peer waits for the next beat | 16 million names in a lull among 4,000 | 256 peers a tick hear at once |
| The leader's machine runs no tasks from 64 peers on | | Whenever that costs at most one peer in 64 |

One test of size stays: floors of up to 32 peers have no depots. Without it, the busiest of 24 peers was given 3.6 times its share of 720 runs, against 1.02. Parity's width follows the size too, as it must.

## In detail

### One ill PC

A PC may send heartbeats and yet be hung, slow or firewalled. A read or a write that has another peer to go to leaves one that has kept it waiting
for 0.75 s, at under 5 MB/s and four times as long for each byte as its other peers. It reports that, as it does a broken transfer.
A long job fills every disk's queue, so a PC that has had tasks without a break waits for half of that time instead, or longer in a large office, up to 15 s.

With five or more present, the leader suspects a peer that two others report within 15 s, or that alone reports two others, and says so in its log.
That peer gets no tasks and is the last choice for data, for 10 s, and twice as long each time, up to 320 s. At most one peer in eight is suspected.
