# A column is in doubt unless its texts outnumber its numbers

## The problem

One `7` among 2,000 values of `motor`, `home` and `travel` refused `ORDER BY`, and a stored copy. Text lifted a doubt only with over 32 kinds of it in one file, since a few kinds might all mark missing numbers.

## The rule

Each value has a weight, and the weights are summed over the whole table.

| Weight | Values |
|--:|---|
| 1 | Text |
| 0 | Markers (`MissingMarkers`), and codes that are also how amounts or dates are written: `00950`, `+950`, `EUR950`, `3-Sept-24` |
| -1 | Numbers and dates, including those that need an option and those that no type keeps, such as `9.5%` |

A positive sum makes it plain text. A tie stays in doubt, so `7` beside `roof` is still refused.

## Options

| Option | Verdict |
|---|---|
| Apply the rule to the leads that 0.5.0 stored | They count `NA` as text, so a column of mostly `NA` would be sorted by the alphabet |
| Raise the judge's version | Every stored table would be read again, to lift a refusal |
| A flag in the summary, and the old rule for tables that have an old file of text | Chosen. It costs three bytes a file, and keeps four lines of the old rule |
| Leave out the commonest word, whatever it is, in place of a list of markers | Which that is depends on how rows fall into files |
| Count `EUR950` as text | It would outweigh `EUR1200.50`, which was a wrong answer once before |

## What it costs

- A column that is mostly an unlisted marker sorts as text.
- A day with shifted columns lifts the doubt from the good days, if it has more rows than all of them. 0.5.0 guarded against that by letting any file of mostly numbers keep the doubt, and so a small file that held the one `7` refused a table. The two can't be told apart without a threshold, so the guard went.

## Wrong guesses

The seeded law found two. Once a column had many kinds of text, the judge's shortcut counted `EUR 900` and `#DIV/0!` as text unseen, so the order of rows mattered. And `3-Sept-24`, which no parser reads, outweighed the amounts and dates beside it.
