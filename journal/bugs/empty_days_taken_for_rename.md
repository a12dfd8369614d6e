# Two empty days were taken for a rename

**Found by** a model, as tester of the clients.

**How it showed.** Two branches synced into one folder. Each had a file of only the header for one day, and the second was held back.

**Cause.** The fix of [renames](sync_counts_renamed_file_twice.md) took any equal bytes for one.

**Fix.** A stored file that was judged to be a header with no rows is passed over, since none of its rows can count twice. A lone line that may be a record still counts.

**Test.** `WholeDaysIT.twoBranchesMayBothHaveAnEmptyDay`, which was a known bug.

**Cost.** A renamed header stays under both names, and a job that reads lines gets it twice.
