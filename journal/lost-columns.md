# A declared column may come late, but may not go

## The problem

The source renamed `paid`. `sync --types` stored that day with exit 0, and its amounts were NULL in every sum. The check asked only that some file had each column, so that days from before a column came could be stored.

## Options

| Rule | Verdict |
|---|---|
| Every file has every declared column | Old days can't be loaded, nor days that hold several tables |
| Every file does, once the column has come | A day's second table or control file is refused for ever, and no option could settle it without sending all files again |
| The same, but a header that the folder has already is exempt | A second table that gains a column is refused, and a return to the oldest layout passes |
| Some file of each day does, once an earlier day has it | Chosen. It is what `put` said of that day alone |

`DeclaredColumns` is the judge for both commands. `put` shows it the judged schemas. `sync` shows it one header of each due day before anything is sent, and fetches the stored schemas only if a day lacks something.

That missed a day in which one of several files had renamed the column. [Loading tables](loading-tables.md#one-file-of-a-day) has the rule for those.
