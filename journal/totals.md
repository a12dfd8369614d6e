# Finding totals by adding up

## The problem

A map sees one split, so totals were [guessed from words](doubtful-rows.md). That failed both ways: `Total,5` as a real row was refused, `Suma,1045` was added to the sum that it was,
and [a large claim](bugs/large_claim_taken_for_total.md) passed for a total. The put sees every row, so [it now judges](schemas.md).

## Options

| Option | Verdict |
|---|---|
| More words | Never ends, and refuses `Total` as a kind of loss |
| Refuse any row that is the sum of those before it | On paper: refuses every file whose ids start 1, 2, 3 |
| Sums alone, weighed by how unlikely they are | On paper: `Fire,10`, `Home,20`, `Total,30` and the same with `Motor,30` get one verdict, and 0.3.0 has both right |
| **Sums, weighed in bits, with the label as further evidence** | Built. The words can't be dropped, but they no longer suffice, and larger sums don't need them |

`TotalFinder` keeps each column's running sum, and its value at a dozen places from which a total may count. One comparison for each figure shows that it matches none.
With positive amounts the sum soon outruns every row, so a long file gives hardly more chances of a false alarm than a short one.
A match scores the logarithm of the sum over its terms' common divisor, so round figures count for little. A run of subtotals pools its scores.

Two rules are not arithmetic. One is for [a first or last row that stands apart](bugs/total_that_is_no_sum_is_added.md), and came after the table below. pandas's `All` can hold a median or a spread of records that aren't in the file, so `ClosingRow` still goes by its label, its place and bounds.

## Measured, with sums alone

`org.deskfarm.engine.input.infer.OrdinaryTables 1000 4`, on the test class path of `engine`. The rules were adjusted on seeds 1 to 3. Cells are the percentage of files judged wrongly, **now / by 0.3.0's rules**.
For files with totals, now is wrong unless it finds exactly those; 0.3.0 is counted right if it refuses at all. "Claims" are log-normal and Pareto amounts in cents. "Hard" are round amounts, counts under ten, word counts, a ledger with reversals, and nine zeros in ten.

| Amounts | File | 3 rows a group | 5 | 10 | 30 | 1,000 |
|---|---|---|---|---|---|---|
| Claims | No total; ids | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 |
| Claims | No total; `Total` is a kind of loss | 0 / 63 | 0 / 85 | 0 / 99 | 0 / 100 | 0 / 100 |
| Claims | No total; some first values missing | 0 / 3.7 | 0 / 2.5 | 0 / 1.4 | 0 / 0.6 | 0 / 0.8 |
| Claims | Totals called `Total` | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 |
| Claims | Totals with an unknown word | 0.03 / 100 | 0 / 100 | 0.03 / 100 | 0 / 100 | 0 / 100 |
| Hard | No total; ids | 0 / 0 | 0.4 / 0 | 0.08 / 0 | 0 / 0 | 0 / 0 |
| Hard | No total; `Total` is a kind of loss | 3.3 / 62 | 2.7 / 85 | 1.5 / 99 | 0.3 / 100 | 0.1 / 100 |
| Hard | No total; some first values missing | 0.2 / 1.7 | 0.02 / 1.0 | 0.04 / 1.0 | 0 / 0.6 | 0 / 0.6 |
| Hard | Totals called `Total` | 0 / 0 to 10 | 0 / 0 to 7 | 0 / 0 to 4 | 0 / 0 to 0.4 | 0.06 / 0 |
| Hard | Totals with an unknown word | 21 / 90 | 13 / 93 | 7.5 / 96 | 2.4 / 100 | 0.3 / 100 |

The ranges for 0.3.0 are refusals of `Total,0`, which the count calls wrong though they do no harm. On seeds 1 and 2, one of the 30,000 tables of claims was refused each time.

| Real files | Result |
|---|---|
| R's 102 data sets, each with and without row names | No total found |
| TPC-DS's 25 tables at scale 0.2 | None |
| 10,000 files of nine generated claims | None |
| 144 pivot tables from pandas without margins; the same with them | None; each margin, and nothing else |

## Wrong guesses

- **That a confirmed total vouches for the next match.** Small terms coincide, so records were listed beside the real subtotals, and the advice would have dropped them. Up to 22% of files of word counts with subtotals were wrong. Capping what an unlabelled row inherits took that under 2% for `Total`, and to 10% for an unknown word.
- **That a label which also stands on rows that are no sums is a category.** `Total,0` under a group of zeros is no telling sum, so it vetoed the real ones: 60% of sparse files with groups of three were wrong. Leaving such rows out gave 27%, and letting zeros follow a last total gave 0.
- **That a row equal to the sum of all others is rare.** A ledger's a, b, -b, a has two. A figure that repeats a recent term now scores nothing.

## Sums alone were not enough

446 files from pandas went through 0.3.0 and the search for sums. Ten totals that 0.3.0 refused were now added in silence, and 21 of the 178 ordinary files were newly refused.
A total under a filter is the sum of rows that the file doesn't mark, and a full recovery is a sum and no total. The table above had neither kind, so it flattered the rule.

**The rule now: a row is a total if it is labelled as one or its figures are sums, unless the file shows that records look like it.**

| Part | How |
|---|---|
| Labelled | `TotalLooks` is 0.3.0's own test, and the put runs it too. So nothing that 0.3.0 refused by a label is read without a reason |
| Records look so | Such rows follow each other twice, with nothing between them to add up. Or most rows with no first value are small |
| A sum that is a record | It has two texts of its own, or two and no gap, and no word for a total. Or it continues a doubling |

Counting how often a label recurs was rejected on paper: filtered subtotals recur too. Asking whether the label's column holds categories fails on a column of regions with one filtered total.

All 446 files are now judged rightly, but the rule was made with their kinds in view. `OrdinaryTables 300 4` gives these percentages of wrong verdicts, **now / by 0.3.0's rules**:

| Amounts | File | 3 rows a group | 5 | 10 | 30 | 1,000 |
|---|---|---|---|---|---|---|
| Claims | No total; ids | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 |
| Claims | No total; `Total` is a kind of loss | 64 / 65 | 82 / 84 | 94 / 99 | 81 / 100 | 0 / 100 |
| Claims | No total; some first values missing | 2.7 / 2.7 | 2.7 / 2.7 | 2 / 2 | 0 / 0 | 0 / 0.8 |
| Claims | Totals called `Total` | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 |
| Claims | Totals with an unknown word | 0 / 100 | 0 / 100 | 0 / 100 | 0 / 100 | 0 / 100 |
| Hard | No total; ids | 0 / 0 | 0.5 / 0 | 0.07 / 0 | 0 / 0 | 0 / 0 |
| Hard | No total; `Total` is a kind of loss | 64 / 64 | 85 / 87 | 93 / 99 | 82 / 100 | 0.07 / 100 |
| Hard | No total; some first values missing | 1.5 / 1.5 | 1.1 / 1.1 | 0.9 / 0.9 | 0.6 / 0.6 | 0 / 0.3 |
| Hard | Totals called `Total` | 0 / 9.9 | 0 / 7.7 | 0 / 4.2 | 0 / 0.5 | 0.1 / 0 |
| Hard | Totals with an unknown word | 20 / 89 | 12 / 93 | 7.7 / 96 | 2.4 / 100 | 0.4 / 100 |

**The price** is in the rows for a kind of loss. A small table with no other text beside that label is refused nearly as often as by 0.3.0, where sums alone read it.
`Shell,120` `BP,210` `Total,5` has the bytes of a filtered total, and a refusal costs an option where a misreading costs the answer. Five such cases of `TotalsTest` changed sides, and are now a known bug.

## Not found

A total with an unknown word that is no sum, stands above its rows or is sorted past row 256; and totals in Parquet. [Later rules](evidence-both-ways.md) find control totals, labelled subtotals above their groups, and a large sum in a single column.
Filtered totals are also missed if their label comes straight after itself twice, as in a report of three levels that calls each `Total`.

## Headers

`al,bath` above `bo,york` can't be told from a header by any amount of reading. So the question was turned round: what shows that it is one? `HeaderEvidence` takes a digit, a case or a length that all the values have and the name lacks,
and a column in which new values are rarer than one in twenty. That refused `name,city` above `alice,london`, which is too ordinary, so some forty usual names count too. That list can only spare a refusal. These signs were not measured on real tables of words, beyond R's data sets, of which none was refused for this.

Four small tables such as `Broker,Underwriter` above `Marsh,Smith` were then refused. Only a dictionary tells that from two rows of data, so a second list has about a hundred of an office's subjects, with those four in mind.
Every name must be in it, since `Broker` is also a channel. Other small tables of words still need `--has-header`.

## The rules in full

| | A total | A record all the same |
|---|---|---|
| By its label, whatever its figures | It starts with `Total`, `Grand Total`, `Subtotal`, `Sum`, `Fire Total` in a file with rows of `Fire`, or Excel's German, Dutch, French or Italian for these. Or it has figures alone, no first value, and an amount as large as the first rows' together | It has text of its own; or such rows follow each other twice, as they do if `Total` is a kind of loss; or most rows with no first value are smaller |
| By its figures, whatever its label | They are the sums, rounding aside, of the rows since the top, a blank row, a second header or an earlier total. Among the first 256 rows, they may be the sums of all the others | It has no word for a total and says as much as a record, as a recovery does with its claim and kind; or the sum is small enough to be chance, as in 10, 20, 30; or the amounts double, as layers do |

So is a last row `All` that could be pandas's margin, and a first or last row with a word for a total in some twenty languages that stands apart from the others.
A row that is neither a sum nor labelled in these ways, such as `Average`, is read as data: leave it out with `--skip-prefix`.

If a job's options split a file otherwise than its put did, each map judges it again, at the cost of a second reading. That takes a file of one chunk, or up to 64 MB with `get --table` and `stream --local`.
For larger ones, give the options to `put`.

Any other file, such as one from before 0.4.0 or a job's output with no named columns, has no verdict. To give it one, remove it and put it again. Until then its rows are judged by their looks:

| In a file with no verdict | Result |
|---|---|
| Figures labelled `Total`, `Grand Total`, `Subtotal`, `Sum`, or `Fire Total` after rows of `Fire`; or pandas's `All` | Refused |
| Figures alone, with no first value, and one as large as the first rows' together | Refused |
| A first row of words above rows of words | The header, except in a job's output, or if one of its words has a capital and comes again in its column |

The header is the first row that is neither skipped nor blank. It must have the columns of
`--csv-columns`, or one of those that a Java job keeps in its fields. Where no column is named, as with
`--csv` and `get --table`, it is refused if it looks like data or a title, judged by the rows beneath.
Mail addresses, links and UUIDs count as data.

A first row of words above rows of words needs `--has-header` or `--columns`, unless the file shows that it is a header. It does if a name is a usual one, such as `name`, `city` or `policy_id`, or all are an office's subjects, such as `Broker` and `Peril`;
if all of a column's values have a digit, a case or a length that its name lacks; or if they recur and the name is not among them. In a query, another file with the same header can show it.
