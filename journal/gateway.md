# An S3 gateway

## The problem

Only the command could read a result, so analysts copied everything to disk first. pandas, pyarrow, R and rclone all speak S3,
and between them they need six calls.

## Our own server

S3Proxy would bring 203 jars and 99 MB, for writing that we don't want. The JDK's HTTP server was already there for the dashboard, and
a signature is four HMACs.

- rclone takes an entity tag of 32 hex digits for an MD5, and rejects the file. Ours ends in `-1`, as a multipart upload's does.
- The tag is a hash of the file's first object and its size, which a listing now carries. The time of creation would have needed
  no new field, but all parts of an output share it, and a read could not be checked against it without a race.
- pyarrow may ask for a megabyte at a time, and a chunk of 22 MB can only be checked whole. So decoded chunks are cached, and read ahead.
- With the JVM's default heap the gateway grew to 2.9 GB on a large machine. The launcher now caps it.

## No mix of two versions

S3 lists a folder and then reads its keys one by one. Nothing ties those requests together, and pyarrow sends no `If-Match`.

| Option | Why or why not |
|---|---|
| Honour `If-Match` | Done, but it protects only the clients that send it |
| Put the version in the keys | Safe, but then a key is not a path |
| Keep serving the version that was listed | The gateway can't tell a slow reader from tomorrow's, who would get old numbers in silence. It also needs every manifest of a folder at once |
| Tell readers apart by connection or user agent | Pools share connections, and Dask lists in one process and reads in others |
| **Remember what was listed or read, and refuse to go on in another version** | Never stale. A reader fails, and runs again |

Only the last was built. Its weak point is a second reader, whose listing would admit the first to the new version. So a listing that finds a change
waits until the folder is quiet, as a writer waits for a lock. In a test, two pyarrow readers go round while the folder is replaced twice,
with more parts each time. For a reader that pauses longer there is the dated bucket, which needs no memory.
