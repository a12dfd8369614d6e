# Waking PCs before the job

## The problem

A job that wakes PCs maps nothing for 70 to 110 s, since it cuts its bands only once it has seen who comes. The next night, with kept state, waits 97 s of its 359.
And `wake=true` lowered the copies from 6 to 4.25 at once, though no call may ever have woken a PC.

## When is the job due?

The store knew the job's hour, but not its minute, and an hour of 5,000 idle PCs is too dear. A setting would be one more thing to keep equal to a timer elsewhere.
So the catalogue notes when the bytes being read pass 1 GB for each PC, in one of the jobs' usual hours. Two such starts on different days, within five minutes of the same time, make a job due, for up to four days.

- All PCs are called from three minutes before, until the job begins or is five minutes late. A job for weekdays costs eight such minutes on each day of the weekend.
- Windows lets a PC that nobody touched sleep again after two minutes. So present peers are sent a call of their own each minute, which keeps them awake as work does.
- When the clocks change, two nights wake as before.

## What it gained

Single simulated nights of a twentieth of the campus, on the fourth day, at 0.5.0's scheduler.

| | First maps | Half of the PCs had ended their maps | Result |
|---|---|---|---|
| The job wakes PCs itself | After about 75 s | 1,314 s | 1,427 s |
| Woken ahead, and bands are cut at once | At once | | **Worse:** 41% of the ranges at 1,500 s, and stopped |
| **Woken ahead, and the job watches for 45 s** | After 45 s | 1,120 s | 1,410 s |

**The wrong guess** was that the wait was all for woken PCs. In it the job also sees how fast the second building empties. Without that, nearly all keys went to the first.
Knowing that from earlier evenings would save the 45 s. So the campus gains next to nothing yet: what the maps won, the last band lost.
The next night has its bands already, and no longer waits at all. **That was not timed.**

## Has waking worked?

| Evidence | Verdict |
|---|---|
| A PC comes soon after its call | At 18:00 a whole building does, called or not |
| The share of the called that come | In the company most of the absent are laptops or in use, and never can |
| The peer says that it has just woken | No system says why it woke |
| **Call up to 20 sleepers, and leave as many alone** | Chosen. Half of the called must come in 90 s, at least four, and four times as many as of the others |

A trial runs each hour until one succeeds, and then weekly. Success is logged, and lapses after 30 days. With fewer than eight PCs off there is no trial, and the office keeps six copies.
An office that had `wake=true` under 0.5.0 keeps its limit, on trust, or an upgrade would copy its whole store once more.

All this is tested on the real leader with fake peers. No real PC has been woken ahead.

## Why waking made the office slower

The office's night took 407 s with `--wake`, and 351 without. Waking brings a third more PCs, but it also lowers the copies from four to three, and 23% of the PCs are away for other reasons.
So 1.1% of the chunks have no holder present, not 0.4%, and rebuilding those reads a third of the history. And each floor lacks 14% of the chunks, not 11%, whose output must cross the trunk.

Both can be seen to once the woken PCs are there, while disks and trunk idle. `RescueAhead` did that for kept state, in the 110 s before the job is due. It now does it for put files too, if the last large job read a quarter of the store, and as far as the disks' limit allows.

| A quarter of the office, single simulated nights | Not woken | Woken |
|---|---|---|
| Before | 318 s | 367 s |
| Chunks with no holder present are rebuilt ahead | 297 s | 324 s |
| **And what one floor lacks is copied across** | 299 s | **294 s** |

**The work is moved, not saved,** and a job that isn't punctual gains nothing. The trunk is still the woken night's limit: 110 s of it copy only a sixth of what the floors lack.
The model now plays those minutes for every office, where it had only for one that wakes.
The whole office then took 356 s woken, and 369 s not: [its tail](company-in-twenty.md#results) is longer.
