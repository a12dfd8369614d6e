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
