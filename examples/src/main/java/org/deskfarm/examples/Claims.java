package org.deskfarm.examples;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.LocalDate;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.deskfarm.api.Output;
import org.deskfarm.api.Text;

/**
 * Makes up claim transactions, as input for the risk job.
 *
 * <p>Each row picks a claim at random, and all that is fixed about a claim is a hash of its id. So
 * a claim's transactions are scattered over all files, yet each file is written without the others.
 * The same seed, size and number of files give the same bytes on any machine.
 */
public final class Claims {
  public static final String HEADER =
      "txn_id,policy_id,claim_id,loss_date,txn_date,line,region,peril,paid_cents,reserve_cents,note";

  private static final int USUAL_ROW_BYTES = 120;
  private static final int TRANSACTIONS_PER_CLAIM = 5;

  /** Just under four chunks of 22 MB, which are cut a little short, at row ends. */
  private static final long FILE_BYTES = 87_990_000;

  private static final int FEWEST_FILES = 4;
  private static final int LOSS_DAYS = 3653;
  private static final int MEAN_DAYS_TO_TRANSACTION = 180;
  private static final int MOST_DAYS_TO_TRANSACTION = 3 * 365;
  private static final int RESERVE_ONLY_PERCENT = 10;
  private static final int RECOVERY_PERCENT = 7;
  private static final int CLOSED_PERCENT = 20;
  private static final int MOST_NOTE_WORDS = 7;
  private static final int NOTE_REFERENCES = 10_000;

  private static final Text[] DATES =
      encode(
          IntStream.range(0, LOSS_DAYS + MOST_DAYS_TO_TRANSACTION)
              .mapToObj(day -> LocalDate.of(2015, 1, 1).plusDays(day) + ","));
  private static final Text[] LINES =
      fields("motor motor motor home home property liability marine");
  private static final Text[] REGIONS = fields("north south east west central coast metro islands");
  private static final Text[] PERILS =
      fields("collision collision water water theft fire storm flood hail injury glass other");
  private static final Text[] NOTE_WORDS =
      words(
          """
          adjuster approved assessment awaiting broker call closed contractor cover damage \
          deductible estimate excess final inspection insured interim invoice legal medical \
          paid partial payment pending photos received recovery repair report review roof \
          salvage settled supplier third-party vehicle café naïve Müller €\
          """,
          " ");

  /** What makes a note need quotes. The last looks like the start of a row to a careless reader. */
  private static final Text[] AWKWARD =
      encode(
          Stream.of(
              "etc, ", "no, ", "yes, ", "\"\"urgent\"\" ", "6\"\" ", "\n", "\n12,P0000000001,"));

  private final long seed;
  private final long totalBytes;
  private final int files;
  private final long claims;
  private final Policies policies;

  Claims(long seed, long totalBytes, int files) {
    this.seed = mix(seed);
    this.totalBytes = totalBytes;
    this.files = files;
    claims = Math.max(1, totalBytes / USUAL_ROW_BYTES / TRANSACTIONS_PER_CLAIM);
    policies = new Policies(claims);
  }

  /** How many files to spread this many bytes over. */
  public static int files(long totalBytes) {
    return Math.toIntExact(Math.max(FEWEST_FILES, Math.ceilDiv(totalBytes, FILE_BYTES)));
  }

  /** Writes one file, numbered from 0, of a data set: its share of the bytes, to within a row. */
  public static void write(long seed, long totalBytes, int file, int files, OutputStream stream)
      throws IOException {
    var buffered = new BufferedOutputStream(stream, 256 << 10);
    try {
      new Claims(seed, totalBytes, files).write(file, row -> writeLine(row, buffered));
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    buffered.flush();
  }

  /** Hands over the header and each row of one file, without line ends. */
  void write(int file, Consumer<Text> rows) {
    var random = new SplittableRandom(mix(seed - file - 1));
    rows.accept(Text.of(HEADER));
    var row = new RowBuilder(rows, totalBytes / files - HEADER.length() - 1);
    long id = file + 1L;
    do {
      transaction(id, random, row);
      id += files;
    } while (row.handOver());
  }

  private void transaction(long id, SplittableRandom random, Output row) {
    long claim = 1 + random.nextLong(claims);
    long ofClaim = mix(seed + claim);
    long policy = policies.number((ofClaim >>> 11) * 0x1p-53);
    long ofPolicy = mix(seed ^ policy);
    ofClaim = mix(ofClaim);
    int lossDay = Integer.remainderUnsigned((int) ofClaim, LOSS_DAYS);
    int delay = (int) (MEAN_DAYS_TO_TRANSACTION * random.nextExponential());

    row.append(id).comma().append('P').appendPadded(policy, 10).comma().append(claim).comma();
    row.append(DATES[lossDay]).append(DATES[lossDay + delay % MOST_DAYS_TO_TRANSACTION]);
    row.append(pick(LINES, ofPolicy)).append(pick(REGIONS, ofPolicy >>> 32));
    row.append(pick(PERILS, ofClaim >>> 32));

    int kind = random.nextInt(100);
    long paid = kind < RESERVE_ONLY_PERCENT ? 0 : cents(random, 80_000);
    row.append(kind >= 100 - RECOVERY_PERCENT ? -paid : paid).comma();
    row.append(random.nextInt(100) < CLOSED_PERCENT ? 0 : cents(random, 250_000)).comma();
    note(random, row);
  }

  /** Log-normal: about one amount in a thousand is over 250 times the median. */
  private static long cents(SplittableRandom random, int median) {
    return 1 + (long) (median * StrictMath.exp(1.8 * random.nextGaussian()));
  }

  private static void note(SplittableRandom random, Output row) {
    boolean quoted = random.nextInt(10) == 0;
    if (quoted) {
      row.append('"')
          .append(pick(NOTE_WORDS, random.nextInt()))
          .append(pick(AWKWARD, random.nextInt()));
    }
    for (int words = random.nextInt(MOST_NOTE_WORDS + 1); words > 0; words--) {
      row.append(pick(NOTE_WORDS, random.nextInt()));
    }
    row.append('#').append(random.nextInt(NOTE_REFERENCES));
    if (quoted) {
      row.append('"');
    }
  }

  private static Text pick(Text[] choices, long bits) {
    return choices[(int) (((bits & 0xffffffffL) * choices.length) >>> 32)];
  }

  /** The finishing step of SplitMix64. */
  private static long mix(long value) {
    long mixed = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
    mixed = (mixed ^ (mixed >>> 27)) * 0x94d049bb133111ebL;
    return mixed ^ (mixed >>> 31);
  }

  private static Text[] fields(String list) {
    return words(list, ",");
  }

  private static Text[] words(String list, String ending) {
    return encode(Stream.of(list.split(" ", -1)).map(word -> word + ending));
  }

  private static Text[] encode(Stream<String> strings) {
    return strings.map(Text::of).toArray(Text[]::new);
  }

  private static void writeLine(Text row, OutputStream stream) {
    try {
      stream.write(row.bytes(), row.offset(), row.length());
      stream.write('\n');
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Builds one row at a time, and passes on those that fit in the file. */
  private static final class RowBuilder extends Output {
    private final Consumer<Text> rows;
    private final Text row = new Text();
    private long bytesLeft;

    RowBuilder(Consumer<Text> rows, long bytes) {
      this.rows = rows;
      this.bytesLeft = bytes;
    }

    /** Returns false once the file is full. */
    boolean handOver() {
      flush();
      return bytesLeft > 0;
    }

    @Override
    protected void deliver(byte[] bytes, int offset, int length) {
      bytesLeft -= length + 1;
      if (bytesLeft >= 0) {
        rows.accept(row.wrap(bytes, offset, length));
      }
    }
  }
}
