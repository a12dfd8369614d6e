# The nights played again

The manual's nights came from several drafts, so they were played on one commit, 8dc1519. All are simulated, once each, with seed 1, on 32 cores at a load of 90 to 290.
Nothing stalled for good, and no finished run broke a promise. **The early exodus and the campus had become much slower.**

| | On a draft | Now | Target |
|---|---|---|---|
| 4,000 PCs at 18:00 | 380 s | 369 s | 400 |
| Early exodus, over calm | 1.20; [later 1.15](night-tails.md#reduces-that-wait-in-a-queue) | **1.44** | 1.15 |
| Mid; late | 1.14; 1.08 | **1.18**; 1.08 | 1.15 |
| A twentieth of the campus, with four floors | 19.6 min | **27.9** | 20 |
| With two floors: the next night | 7.5 min | **6.5** | 5 |
| With two floors: a dark site | 53.5 min | 53.1 | By 07:00 |

## The exodus

In the early one, 98% of the ranges were done at 290 s. About 480 reduces then stood still in their fetch for most of a minute, while one finished map ran again. Its three holders were away. The rerun was counted at 317 s and freed them at 353, with the cores 3% busy meanwhile.
So the draft's 1.15 was a lucky night. A rerun still waits as long as its map took, even in an idle office; ending that wait is the next thing to try. Why renewal didn't save the run was not traced.

The mid one ran no map again. All but 25 of its maps were done at 210 s, and those took until 237.

## The campus

The first building had reduced its band by 1,200 s. The second one's maps went on until 1,530, with its inward link 72 to 89% busy and the office's cores mostly at 12%.

Shares are cut once, while the second building is still filling. [Two changes for a dark building](whole-company.md#a-dark-building) altered how its room is reckoned, and we suspect them:

| Played until the shares were cut | Its expected room | Shares of the keys, % |
|---|---|---|
| As it is | 5.5 TB | 49, **47**, 5 |
| Without those two changes | 2.3 TB | 60, **35**, 5 |
| With the model's earlier, larger files | 5.5 TB | 49, 47, 4 |

A supposed lack of room had held that building's share down. Now only the estimate of time does, which is 957 s where the night took 1,672.
Each change was then taken out, and both nights were played:

| | Campus | A dark site |
|---|---|---|
| With both | 27.9 min | 53.1 min |
| Arriving PCs bring the mean room, and not the emptiest one's. **Chosen,** as e9ba9a0 | 24.6 | 53.1 |
| That, and shortfalls are summed again: the branch `trial/older-room` | 24.6 | 87% mapped at 61 min; stopped |

We had kept the emptiest PC's room because it seemed truer, though it had gained nothing. It explains only three of the eight minutes; the other five are untraced.

A twentieth of the city, with two floors and 5 ms, waited for the same link, at 96%. It was stopped at 1,890 s with 63% mapped, and gained 0.7 points a minute. At that pace it would miss its 80 minutes.

## The next night

Its maps took 20 s, and the reduces waited for woken PCs until after 90. All but nine of 2,480 ranges were done at 300 s. Their 18 attempts were still fetching at 330, with traffic entering only the second building, and the commit came at 389.

## The whole campus

It was stopped after 38 minutes, in which it had got 21 of CPU. That was the 480th second, with 31.8% mapped and the two full buildings' floor links over 80% busy, as in the draft. The whole city was not begun.

Around the 180th second the leader had 70% of 5,580 samples. **The profile is not flat:** 14 points went on `TagReader` searching all its open questions for each page of tags, and 7 on `Evictor`.
An index of those questions by holder is on the branch `tag-questions`. Its gain was not timed. The coarse nights with nothing dark and with a dark floor had it; it changes no decision.
