# One set of facts for each column

## The problem

Testers found over thirty ways to get a wrong answer, or a needless refusal, from a table's types. Earlier fixes had added a rule for each symptom.
Values, splits and files were joined in three ways. Any mixture became "mixed text", which queries trusted, so one bad value lifted a refusal. Only a column's first 32 texts were looked at.

## What was chosen

- `ValueJudge` gives each value a type and a trait. It is apart from `TypedValue`, whose parsers may forgive more since they know the type.
- `ColumnFacts` joins traits by union, and derives the type once. `Doubt` derives what a query may do.
- `DoubtfulColumns` follows such a column through the plan. It refuses an order always, a match if one value has several spellings, and a cast if SQL would read the text otherwise. Printing is allowed.
- `ColumnReading` says what the options mean for a column, and `FolderColumns` whether files make one table.

`TypeLawsTest` tries the laws on seeded columns.

## Options

| Option | Verdict |
|---|---|
| Refuse every use of a doubtful column, as 0.4.0 did | One `NA` would stop `SELECT *`, and the key `unknown` would stop a count by band |
| Read `NA` as NULL unasked | It is Namibia too. `--null` says so |
| Exempt ISO dates, and numbers of one length, beside anything | `max` of 300, 900 and `NA` is `NA`. Only numbers of one length beside other codes are exempt |
| Call a column free text after 32 kinds of text | 33 notes among a million amounts would lift the doubt. Texts must also outnumber the rest so far |
| Store counts | Files would no longer share their lists of columns. Bits are stored |

## Wrong guesses

- A DOUBLE that came only from long fractions forgot its scale, so a later file of long ids made text where one file made a DECIMAL. It now keeps its scale, and the shortcut that stopped counting a double's digits went.
- The seeded tests found two faults in the first version. A bad value weakened the doubt of `999` beside `1.250`, since that was looked for only in DECIMAL columns. And a number too long for a range had a length in one file, but none across two.
- DuckDB rewrites `first(x ORDER BY v)` with a scalar function, `create_sort_key`, which first passed for a function of text.

## What it costs

A put now looks at every value of a text column until it has seen 32 kinds. Ids such as `P0012` are judged once for each stored table.
The client's CPU time, as the median of three puts on a busy machine, with Java's start:

| File | 0.4.0 | Now |
|---|---|---|
| 2 million claims, with an id and two columns of a few words | 4.2 s | 4.6 s |
| 1 million rows with two doubles | 4.1 s | 4.9 s |

Of 75 public CSV files, none is newly refused for `SELECT *` or for each column's `max`. Of 71 variants of one sample, three are newly refused for `max`: those with `n/a`, a spreadsheet's error or a word in a column of amounts.

## Limits

- Free text is judged for each file. A small file's notes may be in doubt where a large one's are not.
- A file with `--null` is read row by row, and not by column. That was not timed.
