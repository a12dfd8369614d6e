# A sorted WITH lost its order

**Found by** a model, as tester of `deskfarm sql`.

**How it showed.** A top five became five other rows once a scalar subquery was added, and a sorted list came out unsorted above its total.

**Cause.** An order is only noted until a `LIMIT` or the answer needs it. Joins and set operations started with none.

**Fix.** A join keeps its sides' orders. `UnionOrder` sorts a `UNION ALL` that has a sorted operand by operand, and then by each one's own keys.

**Test.** `RewrittenStatementsIT.aSortedWithKeepsItsOrder`, three lines in traps.sql, and `RandomStatements`.

**Cost.** An answer that joins a sorted subquery is now sorted, even if the order was only for that subquery's `LIMIT`. A union carries its operands' keys.

**What failed, or was passed over.** Operands share hidden key columns. I first listed those as they were met, which put one operand's second key before its first; the line in traps.sql showed it. A refusal was passed over, since only one answer is sensible.
