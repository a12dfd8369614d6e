# What the Parquet library is shown

Testers found eight faults that lay in the library, Hardwood 1.0.1, or in how it finds columns. Four gave wrong values in silence, and one spun for ever.

| Option | Why or why not |
|---|---|
| A newer version | None was to be had, and its main branch still had the LZ4 fault |
| parquet-java | 13 jars and Hadoop's classes, and a rewrite of the reader with no time to test it |
| Check decoded values against the footer's statistics | General, but they are optional, and old writers got them wrong |
| **Give it each column as a file of its own** | A footer of about a hundred bytes for each row group is written after the real file's end. It names one column, and only the split's row groups. Names, nested neighbours, empty groups and page indexes no longer reach the library |
| **Walk the page headers first** | It finds pages that overrun, and the two encodings that are misread. Those are refused by name, with the way to save the file again |

Since [pages are decoded one at a time](parquet-memory.md), the library needs no such footers.

Hadoop's LZ4 gets [a decoder of ours](bugs/parquet_lz4_page_read_as_stored.md).

The walk uses the library's internal reader of page headers, so that Thrift is parsed in one place. A new version may move it; the build would say so.
