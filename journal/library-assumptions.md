# What the code assumes of its libraries

Tests show that the code works when its libraries behave as its author believed. So the transport, the
object codec, the disk and the running of scripts were read again, asking of each call what it really
does. The Raft library is [covered elsewhere](driving-microraft.md#a-second-reading), and so is [Windows](rollout.md).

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
- A control message of over 256 MB is dropped and logged. [Requests and pages now keep below that](bugs/long_message_times_out.md).

## A second reading, from 395c49b to 0608963

The changes in between were read for lost data, wrong answers, stalls and wrongly admitted peers. None was
found. No library source was read this time: each assumption was tried instead.

### Certificates checked natively

After its 100th caller, a peer has Conscrypt check certificates' signatures (d70119c). Only that arithmetic
moved: the JDK still builds the chain and checks dates and rights, and roles, names and revocations are
checked afterwards. Outgoing connections never switch. Two things were weak, and 8cc7efb changed them. Since then, [every check is native](cold-fleet.md#peers).

| We assumed | In fact | Now |
|---|---|---|
| The test of another cluster's certificate covered it | That chain's names are wrong, so it is refused before any signature is looked at | `CallersTest` forges chains whose names are all right. It also tries expired and revoked certificates, a member as signer, an issuer's administrator and a guest, on both kinds of connection, with each checker |
| A library that loads can check a signature | If one couldn't, a peer would refuse everyone from then on. Not seen | It must first verify the authority's own certificate, or the JDK goes on checking |

`CallersTest` and `IssuerTest` also passed with the JDK's TLS in place of BoringSSL's, and with both Windows
libraries under Wine 8, on Java 24 with [the same two stand-ins](rollout.md). Real Windows was not tried.

### Sound

| Assumption | How it was checked |
|---|---|
| Unpooled buffers are all released | Seven peers ran seven jobs, twice, under crashes, cuts and sleeps with Netty's paranoid leak detection. It reported nothing |
| BouncyCastle builds certificates without its providers | The package founded a cluster and enrolled PCs and people. It also made a certificate that ends in 2060, since dates from 2050 on are encoded by other classes |
| The stricter decoders refuse nothing that a writer makes | Each bound was read against its writer. The jobs below read 120 MB of awkward files |
| A merge's bound may lie inside a block | By reading: the batch's last row is still its largest, and no undecoded block holds a smaller one. A job with `--maps 1500 --reducers 1` checked its own order |
| An edition that is held back can't hold a rerun back for good | By reading: once the maps are done, every review publishes |
| A crowd's gatherers can do without asking the leader | 104 peers on 8 cores, with a crash, leave, sleep or cut every 2 s for 170 s, the leader among them, and 25 at once. `deskfarm audit` found no violation in 6,351 calls and 140 jobs, and 18 larger jobs were right. One of those ran 2 finished maps again, at about the time that the 25 went |
| `peer run` still exits after a bug, now that it skips the parser | By reading: its lasting threads are daemons |

Not checked: the calls to logind have met only a stand-in, on a real bus.

### As a new user

In a fresh clone at d4f5267, the README's commands worked as written. A Java job and a Python job, written from
the manual, agreed with totals that were kept while their input was made: 17 files with byte order marks, three
kinds of line end, quoted line breaks, 360 kB fields, no last newline, odd names, UTF-16, gzip, or nothing in
them. They agreed again from the package, with confined jobs and an owner who returned.

| Stumble | Change |
|---|---|
| The package's manual runs examples and links to a journal that the package lacked | It has both |
| The manual didn't give `LocalJob`'s package, or a jar that has it | It does |
| One job gave 18 part files, and then 12 while PCs were away | The default follows the slots present, which `--reducers` now says |
| `peer list` was in no order | By name |
| With no system bus, the log said only `sd_bus_start gave errno 2` | It names the address |

`RowReader` and `TableRows` still share three one-line methods. A common parent would put a call with two
targets into the hottest loop. A search for unused methods, constants and message fields found none.
