# Filtered totals, and subtotals above their rows, were read as records

**Found by** a model, comparing with 0.3.0, which refused them. Both missed a total of amounts such as `12.50 EUR`.

**Cause.** A put took a label only as evidence for a sum of the rows above. An amount with letters was no figure.

**Fix.** [A label suffices, unless the file shows that records have it](../totals.md#sums-alone-were-not-enough). A currency's code is taken off first.

**Test.** The first four of `MisjudgedTotalsTest`.

**Cost.** A lone record that is called `Total` needs `--allow totals` again.
