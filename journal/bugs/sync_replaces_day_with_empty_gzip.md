# sync replaced a day with an empty gzip file

**Found by** a model, as tester of clients and connectors.

**How it showed.** A killed `gzip` left no bytes. `sync` exited 0, and queries lacked the day.

**Cause.** A file's kind came only from its signature, and an empty file was never judged.

**Fix.** A name such as `.gz` or `.parquet` on fewer bytes than a signature, zeros aside, is cut short. See [How a file ends](../endings.md).

**Test.** `CutExportsIT.aGzipFileOfNoBytes`, `EndingTest`.

**Cost.** An empty placeholder with such a name must be stored by `put`.
