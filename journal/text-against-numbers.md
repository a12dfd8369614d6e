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

## Codes, files and unions

Testers then showed three wrong answers, two of them made by the rule above. It has changed in three ways.

**Codes that are also how amounts are written weigh -1.** With 0, a quarter of `closed` outweighed the plain numbers among `+950`s.

| For files that 0.6.0 judged | Verdict |
|---|---|
| Raise the judge's version | The first night would read 60 TB twice |
| Take each value that counted for neither side for an amount | Safe, but refuses a mostly empty column of notes with one `7` |
| That bound, and judge again the files whose bound isn't positive, in a column that has numbers | Chosen. A table of plain numbers and ids reads nothing |

**A file with three more numbers than texts keeps the doubt.** With one, a stray `7` alone in a small file refuses a table. With twenty, a sound day of 9, 25 and 100 is sorted by the alphabet. The law that files' borders change nothing now has this exception.

**A union's own cast is in doubt.** Following columns to the union failed by design, since the optimiser moves a filter below it. So every cast to text that nobody wrote is followed instead.
The first test of "it meets real text" was to plan again with the tables' text all NULL, and `trim(code)` passed it. Now the statement's constants are made NULL, so `UNION ALL SELECT 'Total'` is still answered.

**A wrong guess:** that the weights alone had to change. Once `0001.5.5` weighed as much as `2024.5.5`, the judge remembered their shape and hid the date. The seeded law found it.
Of the 1,014 recorded answers that changed, all differ only in their leads.

## Wrong guesses

The seeded law found two. Once a column had many kinds of text, the judge's shortcut counted `EUR 900` and `#DIV/0!` as text unseen, so the order of rows mattered. And `3-Sept-24`, which no parser reads, outweighed the amounts and dates beside it.
