# Less disk

## The problem

A chunk has four copies and as much again in parity as one copy, and rescues fill what is left up to six. The modelled company's fullest disk was at 87%. The aim was 4.25, with nights as safe.

## Options

| Option | Verdict |
|---|---|
| Keys for the copies and for the parity | Three copies would still have grown to six, since a rescued copy is kept while there is room |
| Less parity: 3 + 16 for 32 | With 45% away, a group lacks 10 blocks of 48 on average, and 17 end it. That is one group in 120, by arithmetic. Not built |
| **One key, the limit,** from which the layout follows | Chosen |

The limit caps a group's logged copies when they are read, and doesn't rewrite them. So it applies to what is stored, needs no new parity, and can be undone.
Parity and moves are still held to six. Held to 4.25, a move would never have found room, and the store would never have learned who goes home.

## Results

[The manual](../docs/store.md#less-disk) has the table. All 40 nights at 4.25 were on time, at 4.14 and 4.28 copies on the last day, and 4.59 and 4.33 at the worst hour.
Where the same people leave, the job is back within a fifth of its time once the store has learned that: 12.1 minutes on the first night, and 6.5 on the twentieth. Where anyone may leave it stays over twice as long, since it rebuilds 4.3 TB a night in place of 0.15.
In the company, which wakes PCs, it cost 2 minutes in 36. With a site dark, last copies took it to 5.1.

**It is off by default** for that reason. Nor is it as safe: the model has 2,000 chunks, where an office has millions. With 45% away at random, a group is out of reach with a chance of 3 in a million, against 3 in a hundred million with four copies. So one evening in four, some group of 60 TB would wait for a PC.

Not built: having the trash give up copies that it already has. It gets no new ones, and each trim makes three holders read the chunk.
