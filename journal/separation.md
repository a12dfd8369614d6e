# Keeping copies off peers that fail together

## The problem

Placing ranks peers by machine and by switch, and everything after it assumed that this had been enough. But a move chooses among the empty disks only, a trim put "misplaced" above "alone on its machine", and an eviction
counted keepers. Four large disks in one server [drew all copies of 51 of 120 chunks](bugs/evening_out_gathers_copies_on_one_machine.md).

## The rule

`Separation` has two levels, machine and switch. Floors and sites keep their own rules, which also weigh links.

- Copies are **gathered** if they are on fewer than three machines, or on one switch. No trim makes them so.
- A **full disk** gives up harmless copies, then parity, and then those that make a third machine. It keeps the last one off a machine, switch or floor.
- Gathered copies get one more, wherever a present peer has spare room, and the usual trim then takes a crowded one. This is the way that a chunk on one floor already took.
- A **move** may not give a copy more company on its machine or switch than it had. So it never lowers either count.
- Parity has one copy, so its group stands in for the other holders. A move may bring a machine or switch up to half of a group's parity.

## Options

| Option | Verdict |
|---|---|
| Spread gathered copies by a move | A move needs a disk that is no fuller than the mean. Beside a large server every desktop is fuller, so nothing would go. Rejected by reading |
| A trim never lowers a count, as a move doesn't | With two floors, one of which has a single switch, the trim would take the copy that evening out the floors had just made, for ever. Rejected by reading |
| Three switches, as there are three machines | Placing gives up the third switch for an even load, so this would copy much of a healthy store again |
| Parity by counts too | In a small office every PC has some of each group's, so none could leave a PC that is usually away |
| Parity judged by the catalogue alone | Built. 8 of a group's 9 objects reached the server, because their moves were under way together. Those on their way now count |
| A full disk never gathers copies, as a trim doesn't | Built first. Three small desktops beside a server would then fill up with two copies of the older chunks, and have room for none of the newer |

**Runs are not under this rule.** Their writers keep them off one switch, with [one exception](shelves.md): a floor whose few PCs on other switches would each take over a gigabyte.
Without it, 2 PCs of 50 take a copy of every run, and a modelled job took 3.7 times its limit where 3 is allowed. A run can be made again, and that switch takes most of its floor with it anyway. It stays a known issue.

## What it costs

In `SpreadTest` the server takes one copy of a chunk and half of the parity, where it took everything, so the desktops stay fuller than the mean.
A small PC that is alone on its floor's second switch gets a copy of every chunk until it has 15% free, as one that is alone on a second floor does.
