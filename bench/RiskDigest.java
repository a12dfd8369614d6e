import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.deskfarm.examples.Claims;

/**
 * Prints a digest of the risk job's answer: the number of its lines, and the sum of their hashes.
 * Digests of parts of an answer add up, modulo 2^64.
 *
 * <p>{@code lines} digests standard input. {@code claims BYTES SEED PORT INDEX HOST...} works the
 * answer out with no code of the engine or the job. It runs on all the hosts at once. Each
 * generates a share of the claims, sends each row to the host that has its policy and year, and
 * digests the lines of its own.
 */
class RiskDigest {
  /** A row is sent as its claim, policy and year, id, date, payment and reserve. */
  static final int ROW_BYTES = 6 * Long.BYTES;

  static final int BATCH_BYTES = 1024 * ROW_BYTES;
  static final int CONNECTION_TRIES = 600;

  /** By claim: policy and year, rows, paid, ids, and the latest row's date, id and reserve. */
  final Table claims = new Table(7);

  long lines;
  long hashes;
  long hashOfLine;

  void main(String[] args) throws Exception {
    if (args[0].equals("lines")) {
      byte[] buffer = new byte[1 << 16];
      for (int length; (length = System.in.read(buffer)) >= 0; ) {
        digest(buffer, length);
      }
    } else {
      exchange(
          Long.parseLong(args[1]),
          Long.parseLong(args[2]),
          Integer.parseInt(args[3]),
          Integer.parseInt(args[4]),
          List.of(args).subList(5, args.length));
      digestAnswer();
    }
    // A last line with no ending changes the digest too.
    IO.println(lines + " " + Long.toUnsignedString(hashes + hashOfLine));
  }

  void digest(byte[] bytes, int length) {
    long hash = hashOfLine;
    for (int at = 0; at < length; at++) {
      if (bytes[at] == '\n') {
        lines++;
        hashes += mix(hash);
        hash = 0;
      } else {
        hash = (hash + bytes[at] + 1) * 0x9e3779b97f4a7c15L;
      }
    }
    hashOfLine = hash;
  }

  void exchange(long bytes, long seed, int port, int index, List<String> hosts) throws Exception {
    var server = new ServerSocket();
    server.bind(new InetSocketAddress(hosts.get(index), port), hosts.size());
    List<Thread> receivers = start(hosts.size(), () -> receive(server.accept().getInputStream()));
    var streams = new ArrayList<OutputStream>();
    for (String host : hosts) {
      streams.add(connect(host, port));
    }
    var nextFile = new AtomicInteger(index);
    int files = Claims.files(bytes);
    Callable<?> sender =
        () -> {
          for (int file; (file = nextFile.getAndAdd(hosts.size())) < files; ) {
            try (var router = new Router(streams)) {
              Claims.write(seed, bytes, file, files, router);
            }
          }
          return null;
        };
    for (Thread thread : start(Runtime.getRuntime().availableProcessors(), sender)) {
      thread.join();
    }
    for (OutputStream stream : streams) {
      stream.close();
    }
    for (Thread thread : receivers) {
      thread.join();
    }
  }

  static List<Thread> start(int count, Callable<?> work) {
    Runnable orExit =
        () -> {
          try {
            work.call();
          } catch (Exception | Error e) {
            e.printStackTrace();
            System.exit(1);
          }
        };
    var threads = new ArrayList<Thread>();
    while (threads.size() < count) {
      threads.add(Thread.ofPlatform().daemon().start(orExit));
    }
    return threads;
  }

  static OutputStream connect(String host, int port) throws IOException, InterruptedException {
    for (int tries = 1; ; tries++) {
      try {
        return new Socket(host, port).getOutputStream();
      } catch (ConnectException e) {
        if (tries == CONNECTION_TRIES) {
          throw e;
        }
        Thread.sleep(100);
      }
    }
  }

  Object receive(InputStream stream) throws IOException {
    byte[] batch = new byte[BATCH_BYTES];
    for (int length; (length = stream.readNBytes(batch, 0, batch.length)) > 0; ) {
      synchronized (claims) {
        for (var rows = ByteBuffer.wrap(batch, 0, length); rows.hasRemaining(); ) {
          addRow(rows);
        }
      }
    }
    return stream;
  }

  void addRow(ByteBuffer row) {
    int at = claims.find(row.getLong());
    long[] cells = claims.cells;
    cells[at] = row.getLong();
    long id = row.getLong();
    long date = row.getLong();
    cells[at + 1]++;
    cells[at + 2] += row.getLong();
    cells[at + 3] += id;
    long reserve = row.getLong();
    boolean later = id != cells[at + 5] ? id > cells[at + 5] : reserve > cells[at + 6];
    if (date != cells[at + 4] ? date > cells[at + 4] : later) {
      cells[at + 4] = date;
      cells[at + 5] = id;
      cells[at + 6] = reserve;
    }
  }

  void digestAnswer() {
    // By policy and year: the answer's other columns, in their order.
    var years = new Table(7);
    long[] claim = claims.cells;
    for (int from : claims.entries()) {
      int at = years.find(claim[from]);
      long[] year = years.cells;
      long incurred = claim[from + 2] + claim[from + 6];
      year[at + 4] = year[at] == 0 ? incurred : Math.max(year[at + 4], incurred);
      year[at]++;
      year[at + 1] += claim[from + 1];
      year[at + 2] += claim[from + 2];
      year[at + 3] += claim[from + 6];
      year[at + 5] += Math.clamp(incurred - 5_000_000, 0L, 95_000_000L);
      year[at + 6] += claim[from + 3];
    }
    for (int at : years.entries()) {
      long key = years.cells[at - 1];
      var line = new StringBuilder().append(10_000_000_000L + key / 10_000).replace(0, 1, "P");
      line.append(',').append(key % 10_000);
      for (int column = 0; column < 6; column++) {
        line.append(',').append(years.cells[at + column]);
      }
      line.append(',').append(Long.toUnsignedString(years.cells[at + 6])).append('\n');
      digest(line.toString().getBytes(StandardCharsets.US_ASCII), line.length());
    }
  }

  static long mix(long value) {
    long mixed = (value ^ (value >>> 33)) * 0xff51afd7ed558ccdL;
    mixed = (mixed ^ (mixed >>> 33)) * 0xc4ceb9fe1a85ec53L;
    return mixed ^ (mixed >>> 33);
  }

  /** Reads one file's rows, each field as the number that its digits spell, and sends them on. */
  static class Router extends OutputStream {
    final List<OutputStream> streams;
    final List<ByteBuffer> batches;
    final long[] fields = new long[11];
    int field;
    boolean recovery;
    boolean quoted;
    boolean pastHeader;

    Router(List<OutputStream> streams) {
      this.streams = streams;
      batches = streams.stream().map(_ -> ByteBuffer.allocate(BATCH_BYTES)).toList();
    }

    @Override
    public void write(int next) throws IOException {
      if (next >= '0') {
        fields[field] = 10 * fields[field] + (next <= '9' ? next - '0' : 0);
      } else if (next == '"') {
        quoted = !quoted;
      } else if (next == '-') {
        recovery |= field == 8;
      } else if (next == ',' && !quoted) {
        field++;
      } else if (next == '\n' && !quoted) {
        endRow();
      }
    }

    void endRow() throws IOException {
      if (pastHeader) {
        long key = fields[1] * 10_000 + fields[3] / 10_000;
        int host = Math.floorMod(mix(~key), streams.size());
        ByteBuffer batch = batches.get(host);
        batch.putLong(fields[2]).putLong(key).putLong(fields[0]).putLong(fields[4]);
        batch.putLong(recovery ? -fields[8] : fields[8]).putLong(fields[9]);
        if (!batch.hasRemaining()) {
          send(host);
        }
      }
      pastHeader = true;
      recovery = false;
      field = 0;
      Arrays.fill(fields, 0);
    }

    void send(int host) throws IOException {
      ByteBuffer batch = batches.get(host);
      synchronized (streams.get(host)) {
        streams.get(host).write(batch.array(), 0, batch.position());
      }
      batch.clear();
    }

    @Override
    public void close() throws IOException {
      for (int host = 0; host < streams.size(); host++) {
        send(host);
      }
    }
  }

  /** A hash table from keys other than 0 to a few numbers each, which follow the key in cells. */
  static class Table {
    final int stride;
    long[] cells;
    int slots = 1 << 10;
    int size;

    Table(int numbers) {
      stride = 1 + numbers;
      cells = new long[slots * stride];
    }

    /** Where the key's numbers start. They are 0 at first. */
    int find(long key) {
      if (size > slots / 8 * 7) {
        grow();
      }
      int slot = (int) mix(key) & (slots - 1);
      while (cells[slot * stride] != key && cells[slot * stride] != 0) {
        slot = (slot + 1) & (slots - 1);
      }
      size += cells[slot * stride] == 0 ? 1 : 0;
      cells[slot * stride] = key;
      return slot * stride + 1;
    }

    int[] entries() {
      return IntStream.range(0, slots)
          .filter(slot -> cells[slot * stride] != 0)
          .map(slot -> slot * stride + 1)
          .toArray();
    }

    void grow() {
      int[] entries = entries();
      long[] old = cells;
      slots *= 2;
      size = 0;
      cells = new long[slots * stride];
      for (int at : entries) {
        System.arraycopy(old, at, cells, find(old[at - 1]), stride - 1);
      }
    }
  }
}
