# How a file ends

## The problem

`sync` must not replace a good day with a file whose writer died. Testers showed five ways in which it did. All had one cause: the judge unpacked and decoded each file, but reported only "no table", and `sync` then guessed again from the raw bytes.

## The choice

The judge's source now shows the first and last 16 kB of its text to `TextEdges`. `Ending` makes one verdict of those and the judge's problem: whole, unended, in quotes, in zeros, or damaged. `Truncation` is gone.

The plan was that the judge would always see the end. It doesn't: it stops at the first malformed row, and JSON or a log is malformed to it. So `Ending` then reads a plain file's end directly, and unpacks any other again through the readers' own `Content`.

| Weighed on paper | Why not |
|---|---|
| Always read the file a second time | It unpacks, or downloads, every table twice |
| Have the judge read on after a problem | Every put would pay, and the stream that it gets may have been given up |
| Count all text as rows | A README with no last line break would hold a day back |
| Follow quotes through a file that the judge gave up on | JSON and stray quotes would look cut |

`EndingTest` cuts nine layouts of text at every byte after their fifth row, in UTF-8 and UTF-16, plain, packed and zero-filled. It cuts six codecs, zip and an imitation of Parquet at every byte.

## What is left

- Text that is cut between rows, or to the very form of the other rows. A file of several gzip members that is cut between two.
- A cut inside quotes, at a line break, in a file that was malformed before that. Its readers refuse it.
- UTF-16 with neither a byte order mark nor `--encoding`, and a bare tar archive.
- Zeros in the middle of a file.
