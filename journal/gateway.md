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
| A bucket named by a time, which refuses newer files | Built, and removed. It was an option, and a folder that is moved into place keeps its old date |
| Remember what was read, and let a new listing start again once the folder has been quiet for 3 s | Built (`6840886`), and removed. A reader that paused for longer, while another listed, got a mix. It also missed parts in subfolders |
| The same for each client process, found through its socket | It takes code for each system. Two readers in one notebook, or one over several processes, would still mix |
| **A bucket name keeps each folder at the version that it first showed, and any new name is a new view** | Never mixed and never stale, with no timer |

The second reader's request for a part is byte for byte the paused reader's, so whatever serves one serves the other. "Never" and "the
same name soon shows the new output" can't both hold, and we took the first. The price is a refusal whenever a script reads a replaced output under
an old name. The message gives a new one.

A replaced folder is a new folder, with [a new mark](versions-of-a-name.md), so one for each folder on a file's path is enough. A look-up counts only if those were known before it and
are the same after it. A seeded test replaces the output between any two look-ups.
At first the dates came from the parents' listings, which is quadratic: pyarrow gave up on a table of 2,000 folders. Now the leader gives a folder's own entry, and a slow page is cut short.

## Memory

A heap of 1.2 GB made a process of 1,430 MB, which stayed that large all day, since an idle JVM never collects. And each reader held a chunk beside the cache, with no limit.
Now the heap is 640 MB, readers wait for room, and an idle gateway drops its chunks and collects. Side by side at a load of 60, on 500 MB, the peak was 885 MB for 1,434, and
554 MB after a rest. Single readers were as fast; seven and 32 at once took 12.2 s for 10.1, and 3.2 s for 1.2, or 8.6 and 1.6 in another run.
Less would need smaller chunks: pyarrow reads eight files at once, a megabyte at a time, and each needs its 22 MB kept.

At that load pyarrow's requests of 1 MB gave only 50 to 70 MB/s, before and after, since each asks the leader. rclone gave 115 to 290.

## In detail

### Speed

Three runs with three local peers, over loopback, on a busy 32-core virtual machine. A 1 Gb/s port carries 118 MB/s.

| Read | |
|---|---|
| 1 GB of claims with `rclone cat`, into `md5sum` | 206 to 223 MB/s |
| The same with pyarrow, in requests of 1 MB | 164 to 190 MB/s |
| 400 MB of random bytes with `rclone cat` | 485 to 548 MB/s |
| A file of two lines with pandas | 12 to 16 ms |

The gateway starts at 150 MB, and reached 890 MB with 32 readers. It gives back its cache of chunks after 20 idle seconds.

The gateway serves ListBuckets, HeadBucket, GetBucketLocation, both versions of ListObjects, HeadObject, and GetObject with one range and the `If-` conditions.
Requests use paths and Signature Version 4. An entity tag is not an MD5, and `Last-Modified` is when the file got its path.
