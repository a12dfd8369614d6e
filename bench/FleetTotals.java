import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.deskfarm.examples.Claims;

/**
 * Adds up claims, or the risk job's answer, without the engine. The last line that it prints is the
 * count of rows, the sum of their ids and the sum that was paid.
 *
 * <p>{@code claims BYTES SEED FOLDER} generates the claims again, and keeps the sampled policies'
 * rows in the folder. {@code answer} reads the job's output, and prints the sampled policies'
 * lines.
 */
class FleetTotals {
  /** One policy in 10,000 ends in these digits, and the busiest is one of them. */
  static final String SAMPLED = "3989";

  final LongAdder rows = new LongAdder();
  final LongAdder ids = new LongAdder();
  final LongAdder paid = new LongAdder();

  void main(String[] args) throws IOException {
    if (args[0].equals("claims")) {
      long bytes = Long.parseLong(args[1]);
      IntStream.range(0, Claims.files(bytes))
          .parallel()
          .forEach(file -> addClaims(bytes, Long.parseLong(args[2]), file, Path.of(args[3])));
    } else {
      new BufferedReader(new InputStreamReader(System.in)).lines().forEach(this::addAnswer);
    }
    IO.println(rows + " " + ids + " " + paid);
  }

  void addAnswer(String line) {
    String[] fields = line.split(",");
    rows.add(Long.parseLong(fields[3]));
    paid.add(Long.parseLong(fields[4]));
    ids.add(Long.parseUnsignedLong(fields[8]));
    if (fields[0].endsWith(SAMPLED)) {
      IO.println(line);
    }
  }

  void addClaims(long bytes, long seed, int file, Path folder) {
    try {
      var reader = new ClaimReader();
      Claims.write(seed, bytes, file, Claims.files(bytes), reader);
      Files.writeString(folder.resolve(file + ".csv"), reader.sample);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Splits rows at the line breaks that are outside quotes. Only the last column has any. */
  class ClaimReader extends OutputStream {
    final StringBuilder sample = new StringBuilder(Claims.HEADER + "\n");
    final byte[] row = new byte[1024];
    int length;
    boolean quoted;
    boolean pastHeader;

    @Override
    public void write(int next) {
      quoted ^= next == '"';
      if (next != '\n' || quoted) {
        row[length++] = (byte) next;
        return;
      }
      if (pastHeader) {
        add(new String(row, 0, length, StandardCharsets.ISO_8859_1).split(",", 11));
      }
      pastHeader = true;
      length = 0;
    }

    void add(String[] fields) {
      rows.increment();
      ids.add(Long.parseLong(fields[0]));
      paid.add(Long.parseLong(fields[8]));
      if (fields[1].endsWith(SAMPLED)) {
        sample.append(String.join(",", Arrays.copyOf(fields, 10))).append(",\n");
      }
    }
  }
}
