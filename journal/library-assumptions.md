# What the code assumes of its libraries

Tests show that the code works when its libraries behave as its author believed. So the transport, the
object codec, the disk and the running of scripts were read again, asking of each call what it really
does. The Raft library is [covered elsewhere](driving-microraft.md#a-second-reading), and Windows not here.

Sources read: `hadoop-streaming` 3.4.2, zstd-jni's loader, and Netty's `ByteToMessageDecoder` and
`SslHandler`. Netty's were other revisions than ours, since no source jar of ours could be had. Everything
else was checked against the documented behaviour, or tried.

## Wrong, and fixed

| We assumed | In fact | Shown by |
|---|---|---|
| `setAutoRead(false)` pauses a control link | A decoder that passes nothing on asks for another read by itself. Ours passed nothing on, so a busy process queued without limit. | `ControlTest`: all 250 MB arrived at a blocked loop, against a limit of 64. It now passes each message on. |
| A broken pipe shows unread input | Only beyond what the pipe holds. Hadoop also swallows the failure of its last flush. | `BrokenScriptsTest`; see [the contract](streaming-contract.md) |
| `split.minsize` only tunes Hadoop | It is how a mapper that skips a header keeps its files whole. Ignoring it lost a row in each later split, and committed. | `StreamIT` |
| A mapper needs only its file's name | Others skip the header if `map_input_start` is 0, and it wasn't set. | `StreamingContractTest` |
| A rename makes a `get` whole | Not through a power cut. Files and folders are now synced first. | By reading; no power was cut |
| Scripts buffer their output | They inherited `PYTHONUNBUFFERED` from the shell that started the peers. | [Measured](streaming-contract.md#whose-time-it-is) |
| Native code can be unpacked into `/tmp` | Not if it is mounted `noexec`: `put` died with a stack trace. The command now falls back on the home folder. Installed peers already had their own. | One run on a `noexec` tmpfs |

## Sound

- **Buffers.** Each `ByteBuf` has one owner on every path, failures included. Protobuf copies what it
  parses from a direct buffer, so a frame may be released at once.
- **Bulk back-pressure** is by credits, and doesn't rely on Netty: at most 1 MiB for each stream.
- **The handshake.** `SslHandler` announces success before it passes on data from the same read, so the
  handler that is added then misses nothing. Both ends time out. The server demands a certificate, and the
  client compares its name with the peer that it wanted.
- **Close and half-close.** Half-close is off, and no protocol takes a closed connection for the end of
  data: every length is sent first.
- **zstd.** A context is borrowed by one thread for one frame, errors are thrown, and the unpacked length
  is compared with the frame's.
- **Protobuf.** Its limit is 2 GB. Ours, 256 MB and 16 MB, are checked before anything is allocated.
- **Short writes.** The object store, the object writer and the seat's log all loop.
- **A failed sync.** Linux may mark the pages clean, so a second sync proves nothing. An object's file is
  discarded, and the seat's log writes the same bytes again before it retries.
- **Interrupts close a channel.** No channel is shared between requests, and an interrupted check doesn't
  count as damage.
- **A full disk.** A `get` into a 30 MB file system exits 1 with the cause and leaves nothing.
- **Sizes past 4 GiB.** One file of 4.5 GB went through `put`, `cat`, `get` and `stream`, plain and
  gzipped, with the right checksum and count of lines.

## Left as they are

- A script's leftovers are known by a variable that they inherit. One that clears its environment and
  keeps a pipe open (`env -i sleep 40 &`) hangs the attempt until its time-out. Nothing wrong commits.
  Killing unmarked orphans could cut another task's output short.
- An orphan that ends by itself stays a zombie until its worker ends. Reaping any child could take a
  script's exit status from the JDK, which would then report 0.
- If a folder's sync fails, a writer that shared it syncs again and believes the answer. On ext4 such a
  failure aborts the journal, so the second fails too. Other file systems were not studied.
- A control message of over 256 MB is dropped and logged, and its sender only sees a time-out. That is a
  listing of some millions of files or chunks.
