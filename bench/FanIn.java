import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.deskfarm.core.env.Identity;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.object.ObjectBuffer;
import org.deskfarm.format.object.ObjectWriter;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.net.Authority;
import org.deskfarm.net.Credentials;
import org.deskfarm.net.EventLoop;
import org.deskfarm.net.PeerConfig;
import org.deskfarm.net.Transport;
import org.deskfarm.peer.disk.PeerStorage;
import org.deskfarm.transfer.Parallel;
import org.deskfarm.transfer.RunReader;
import org.deskfarm.transfer.Transfers;

/** One end of bench/fan-in: a peer's store and gatherer, with no coordinator. */
final class FanIn {
  private static final int READS_AT_ONCE = 12;

  private FanIn() {}

  /**
   * {@code keys FOLDER...} gives each its credentials. {@code FOLDER RUNS RANGES PIECE_BYTES} makes
   * runs, prints its port, and gathers once for each line of input.
   */
  public static void main(String[] words) throws Exception {
    if (words[0].equals("keys")) {
      Authority authority = Authority.create();
      for (int i = 1; i < words.length; i++) {
        Path folder = Path.of(words[i]);
        authority.issue(new Identity(Identity.Role.PEER, nameOf(folder))).write(folder);
      }
      return;
    }
    Path folder = Path.of(words[0]);
    int ranges = Integer.parseInt(words[2]);
    makeRuns(folder, Integer.parseInt(words[1]), ranges, Integer.parseInt(words[3]));
    var transport = new Transport(Credentials.read(folder), new EventLoop());
    Contact self = contact(nameOf(folder), transport.listen("127.0.0.1", 0));
    var config =
        new PeerConfig(self, "", "", "", 0, false, Long.MAX_VALUE, 0, 1, 1, List.of(), false);
    Transfers transfers =
        PeerStorage.open(folder.resolve("store"), config, transport, _ -> {})
            .transfers(
                _ -> {
                  throw new IllegalStateException("there is no coordinator");
                });
    System.out.println(self.getPort());
    var input = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
    for (String line; (line = input.readLine()) != null; ) {
      System.out.println(gather(transfers, folder, ranges, line.split(" ")));
    }
  }

  private static void makeRuns(Path folder, int runs, int ranges, int pieceBytes)
      throws IOException {
    Path objects = Files.createDirectories(folder.resolve("store/objects"));
    byte[] piece = new byte[pieceBytes];
    new Random(1).nextBytes(piece);
    for (int run = 0; run < runs; run++) {
      long id = firstRun(nameOf(folder)) + run;
      var buffer = new ObjectBuffer(ranges * pieceBytes);
      var writer = new ObjectWriter(id, new byte[32], buffer).compress(false);
      for (int range = 0; range < ranges; range++) {
        writer.write(piece, 0, pieceBytes);
        writer.endSection();
      }
      writer.finish();
      Path file = Files.createFile(objects.resolve(ObjectIds.name(id)));
      try (FileChannel out = FileChannel.open(file, StandardOpenOption.WRITE)) {
        out.write(buffer.bytes());
      }
    }
  }

  /**
   * Every home asks for its ranges of some runs, and then of the next. The order is {@code NAME
   * PORT HELD WANTED RUNS_AT_ONCE RANGES_OF_A_HOME}, and the runs that are held come round again.
   */
  private static long gather(Transfers transfers, Path folder, int ranges, String[] order)
      throws IOException, InterruptedException {
    Contact depot = contact(order[0], Integer.parseInt(order[1]));
    int held = Integer.parseInt(order[2]);
    int wanted = Integer.parseInt(order[3]);
    int atOnce = Integer.parseInt(order[4]);
    int perHome = Integer.parseInt(order[5]);
    Path gathered = Files.createDirectories(folder.resolve("gathered"));
    var pieces = new AtomicLong();
    List<Integer> homes = new ArrayList<>(IntStream.range(0, ranges / perHome).boxed().toList());
    try (RunReader reader =
        transfers.runReader(
            section -> gathered.resolve(Integer.toString(section % perHome)),
            RunReader.Memory.NONE)) {
      for (int first = 0; first < wanted; first += atOnce) {
        long[] runs =
            LongStream.range(first, Math.min(wanted, first + atOnce))
                .map(run -> firstRun(depot.getName()) + run % held)
                .toArray();
        Collections.shuffle(homes, new Random(first));
        Parallel.forEach(
            homes,
            READS_AT_ONCE,
            home -> {
              int[] sections = IntStream.range(home * perHome, (home + 1) * perHome).toArray();
              reader.read(depot, runs, sections, _ -> {}, (_, got) -> pieces.addAndGet(got.size()));
            });
      }
    }
    return pieces.get();
  }

  private static long firstRun(String peer) {
    return ObjectIds.first(peer.length());
  }

  private static String nameOf(Path folder) {
    return folder.getFileName().toString();
  }

  private static Contact contact(String name, int port) {
    return Contact.newBuilder().setName(name).setHost("127.0.0.1").setPort(port).build();
  }
}
