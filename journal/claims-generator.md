# Generating claims one file at a time

Peers generate files with no shared state, yet a claim's transactions must be scattered over all of
them. So each row draws a claim at random, and the claim's policy and loss date are hashes of its id.

Two targets pull on the Zipf law: the busiest policy has 1% of rows, and a policy has four claims.
Many ranks get no claim, so a quarter as many ranks as claims is too few. The generator fits both
the number of ranks and the exponent. In 3.0 million rows of an 8 GB set, the busiest policy had
1.01%.

The first version called `StrictMath.pow` for each row and wrote 160 to 170 MB/s. `Math.pow` is not
allowed, since machines that round differently would give one claim two policies. Interpolating in
4,096 quantiles, along with simpler notes, gave 290 MB/s on the same shared machine.

Notes made only of words from a list compressed 2.84 to 1 with zstd level 1, which flatters the
store. A reference number in each note brought that to 2.74.

## In detail

### What the claims are like

`deskfarm gen claims` writes the risk job's input: at least four files, of up to 88 MB. The same seed
and size give the same bytes on any machine.

| Property | Value |
|---|---|
| Row | 117 bytes on average; one note in ten is quoted, some with line breaks |
| Claims | 5 transactions on average, scattered over all files; losses from 2015 to 2024 |
| Policies | 4 claims on average, Zipf-skewed; the busiest has 1% of the rows |
| Amounts | Log-normal with σ = 1.8; 7% of payments are recoveries |
| Compression | 4.21, as [tables](../docs/formats/tables.md) |
