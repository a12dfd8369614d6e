# How a file is read travels with it

## The problem

Options were stored with a file, and nothing that copied the file knew of them. A correction made 5,200 into 5.2, a backup and restore made 300 into 1,299,
and the manual's join gave 4,196.5 for 700. All exited 0.

## One rule

Options belong to bytes. The same bytes keep them unasked. For other bytes there are two readings, so the user says which.

### Replacing

| Option | Why or why not |
|---|---|
| Inherit the old options | The first plan. But the usual correction is `get --table`, an edit, and `put --replace`. That file is plain, and an inherited `--decimal-mark ,` reads its 1.125 as 1125 |
| Inherit if the header is unchanged | A guess. A file with commas and quoted German numbers has the same header after `get --table` |
| Drop them, with a warning | The wrong sum still commits, and a Java program sees no warning |
| **Refuse, until they are repeated, kept or dropped** | One more word in a rare command. A nightly put that always gives its options is unaffected |

Losing `--allow`, `--has-header` or `--short-rows` can only cause a refusal later, so that needs no word.
The client checks before it sends. A put that gives the name options in the meantime is overwritten like any other.

### Fetching

| Option | Why or why not |
|---|---|
| Only print them | Done too, but nobody reads a backup's log |
| A file beside the copy | It would show up in `diff -r`, in wildcards, and in the next put |
| **An extended attribute, with the copy's size and time** | It follows `mv` and `cp -a`, and is one call of the JDK's. `> file` keeps an attribute, which is why the note names the content that it is for |

### Shipping

Making `store:` ship plain CSV would have mended the manual's join. It would also have broken, in silence, each script that had learnt to parse `1.200,50` itself:
that reads 1200.5 as 12005. So `store:` is refused for such a file, and `table:` and `bytes:` say which is meant. Options that only describe the layout, such as
`--delimiter`, refuse nothing.
