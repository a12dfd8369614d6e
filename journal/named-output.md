# Reading a job's output

Jobs write bytes, so nothing knew an output's delimiter, and each part's first rows were used to guess it. The answer then depended on the number of reducers.

**Chosen.** `Misfits` follows each task's lines under six ways of splitting them: five delimiters with CSV's quotes, and tabs with none. For Streaming a last tab belongs to no value, unless tabs are the delimiter and the row needs it. A way is dropped at its first misfit, so after one line there are as a rule one or two. The task reports one number, the commit takes the union, and every part gets the same options. Rows of numbers that go into tables unspelled have one shape, so only the first of each batch is scanned. That is the risk job's path. The scan was not timed.

Tasks are asked for it only from feature level 2, so old records replay as they did. Older outputs are read by each part's first rows, and [the parts must agree](bugs/older_output_guessed_part_by_part.md).

| Considered | Why not |
|---|---|
| Split each line by itself: tabs if they fit, else commas | One CSV line with a tab in a field is misread among its neighbours |
| Always store `--quotes none` for tabs | Misreads R's output, with no way out |
| Let a reader's `--delimiter` always win | A job that gives it for its other files would break the output. It wins only among the delimiters that fit |
| Refuse whenever tabs and commas both fit | `Ames, Ann<TAB>5` is too common. A comma with a space after it gives way |

**What bytes can't tell.** These are read in one way, with no refusal:

- Every line is `a,b<TAB>`. That is CSV through Streaming, and also a name with a comma and an empty field. It is read as CSV unless `--delimiter tab` is given, and refused if a space follows a comma.
- Every line of a script is `a,b<TAB>5`. It is [split at the tab](bugs/query_cannot_give_delimiter_of_output.md) unless `--delimiter ,` is given.
- A script's CSV line whose last value ends with a tab and has no quotes. Streaming takes that tab for its separator, so it is dropped.
- One column whose quotes are just those that CSV needs, as in `"a,b"`. It is read as CSV unless `--quotes none` is given.

`NamedOutputTest` writes 4,000 random outputs in random parts. Each reads back the same, or is refused and then reads back the same with the options.

## The rules in full

| The output has | A reader must give |
|---|---|
| Lines that two delimiters fit, such as `A;12,50` | `--delimiter`. A comma with a space after it gives way to any other, and `;` and `\|` to a tab |
| Two columns, a tab at each line's end, and a comma with a space after it | `--delimiter` |
| Fields in quotes between tabs, or one column with quotes that CSV doesn't need | `--quotes none` or `--quotes doubled` |
| A row of its columns' names | `--has-header` to leave it out, or `--allow lookalikes` to read it |
| Lines with too few fields | `--delimiter` and `--short-rows` |
| Lines that all fit a comma, `;` or `\|`, while one has enough tabs too | `--delimiter`, with `--short-rows` if it is the tab |

A `--delimiter` that would change how an output is split is refused if another input takes it too. Give it to `put` for that input.

An output that was written before release 0.3.0 is read as a file with `--columns`, and refused if its parts suggest different delimiters.
