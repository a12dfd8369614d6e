package org.deskfarm.examples;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.management.OperatingSystemMXBean;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.deskfarm.api.Column;
import org.deskfarm.api.CsvJob;
import org.deskfarm.api.Emitter;
import org.deskfarm.api.LongField;
import org.deskfarm.api.Row;
import org.deskfarm.api.Serial;
import org.deskfarm.engine.TaskContext;
import org.deskfarm.engine.job.JavaTasks;
import org.deskfarm.engine.job.LocalWorkloads;
import org.deskfarm.engine.process.Folders;
import org.deskfarm.engine.process.LogTail;
import org.deskfarm.engine.shipped.Inventory;
import org.deskfarm.engine.stream.StreamingTasks;
import org.deskfarm.format.text.ChunkCutter;
import org.deskfarm.format.wire.Program;
import org.deskfarm.format.wire.RecordKind;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.format.wire.Workload;

/**
 * Times maps over the same claims, spelled in one of several ways. See docs/input-files.md.
 *
 * <pre>
 * SPELLING [stream]   plain, zeros, money, blanks, doubles, us, sas, timestamps, german or gzip
 * </pre>
 *
 * <p>The sum that it prints is of every value that the maps read, and is the same for all.
 */
public final class SpellingsBenchmark {
  private static final long BYTES = 66_000_000;
  private static final long TASK_MEMORY = 256 << 20;
  private static final int ROUNDS = 12;

  // The places of the two dates and of the two amounts.
  private static final int DATES = 3;
  private static final int AMOUNTS = 8;

  private SpellingsBenchmark() {}

  /** The risk job's map, for amounts in cents, in exact units or in doubles. */
  public static final class Maps extends CsvJob {
    private static final Column ID = Column.named("txn_id");
    private static final Serial POLICY = Serial.of(Column.named("policy_id"), "P", 10);
    private static final Column CLAIM = Column.named("claim_id");
    private static final Column LOSS = Column.named("loss_date");
    private static final Column DAY = Column.named("txn_date");
    private static final Column PAID = Column.named("paid_cents");
    private static final Column RESERVE = Column.named("reserve_cents");

    private final LongField[] fields = {
      groupBy().longField(),
      groupBy().longField(),
      sortBy().longField(),
      value().longField(),
      value().longField(),
      value().longField(),
      value().longField()
    };
    private boolean exact;
    private boolean doubles;
    private boolean blanks;
    private long sum;

    @Override
    public void setUp() {
      exact = List.of("money", "german").contains(parameter("spelling"));
      doubles = parameter("spelling").equals("doubles");
      blanks = parameter("spelling").equals("blanks");
    }

    @Override
    public void map(Row row, Emitter out) {
      set(out, 0, row.getLong(POLICY));
      set(out, 1, row.getYear(LOSS));
      set(out, 2, row.getLong(CLAIM));
      set(out, 3, row.getEpochDay(DAY));
      set(out, 4, row.getLong(ID));
      set(out, 5, cents(row, PAID));
      set(out, 6, cents(row, RESERVE));
      out.emit();
    }

    @Override
    public void finishMap(Emitter out) {
      counter("sum").add(sum);
    }

    private void set(Emitter out, int field, long value) {
      out.set(fields[field], value);
      sum += value;
    }

    private long cents(Row row, Column column) {
      if (exact) {
        return row.getScaled(column, 2);
      } else if (doubles) {
        return Math.round(row.getDouble(column) * Math.PI);
      }
      return blanks && row.isEmpty(column) ? 0 : row.getLong(column);
    }
  }

  public static void main(String[] arguments) throws Exception {
    String spelling = arguments[0];
    Path folder = Files.createTempDirectory("spellings");
    var workloads = new LocalWorkloads(folder);
    workloads.put(
        "claims", new ByteArrayInputStream(file(spelling)), ChunkCutter.DEFAULT_CHUNK_SIZE);
    long stored;
    try (Stream<Path> objects = Files.list(folder)) {
      stored = objects.mapToLong(object -> object.toFile().length()).sum();
    }
    Program program = program(spelling, arguments.length > 1);
    double[] nanos = new double[ROUNDS];
    long sum = 0;
    for (int round = 0; round < ROUNDS; round++) {
      List<Workload> maps = workloads.maps(program, 24);
      long before = cpuNanos(program);
      long rows = 0;
      sum = 0;
      for (Workload map : maps) {
        var context = new TaskContext(TASK_MEMORY);
        TaskOutput output =
            program.hasJava()
                ? JavaTasks.run(map, SpellingsBenchmark.class.getClassLoader(), context)
                : StreamingTasks.run(map, new Inventory(folder), context, new LogTail());
        rows += output.getInputRecords();
        sum += output.getCountersOrDefault("sum", 0);
      }
      nanos[round] = (double) (cpuNanos(program) - before) / rows;
    }
    Arrays.sort(nanos, ROUNDS / 2, ROUNDS);
    System.out.printf(
        "%-10s first %5.0f, warm %5.0f ns a row; stored %.1f MB; sum %d%n",
        spelling, nanos[0], nanos[3 * ROUNDS / 4], stored / 1e6, sum);
    Folders.delete(folder);
  }

  /** A script is fed by another thread. Its own time isn't counted. */
  private static long cpuNanos(Program program) {
    return program.hasJava()
        ? ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime()
        : ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
            .getProcessCpuTime();
  }

  private static Program program(String spelling, boolean streaming) {
    var program =
        Program.newBuilder().setRecords(RecordKind.CSV_ROWS).putParameters("spelling", spelling);
    switch (spelling) {
      case "us" -> program.getTextBuilder().setDateFormat("MM/dd/yyyy");
      case "german" -> program.getTextBuilder().setDateFormat("dd.MM.yyyy").setDecimalMark(",");
      default -> {}
    }
    if (streaming) {
      program.setMemoryBytes(4 * TASK_MEMORY);
      program.putParameters(
          "stream.csv.columns",
          "txn_id,policy_id,claim_id,loss_date,txn_date,paid_cents,reserve_cents");
      program.getStreamingBuilder().addMapper("wc").addMapper("-l");
    } else {
      program.getJavaBuilder().setClassName(Maps.class.getName());
    }
    return program.build();
  }

  private static byte[] file(String spelling) throws Exception {
    var plain = new ByteArrayOutputStream();
    Claims.write(7, BYTES, 0, 1, plain);
    UnaryOperator<String> date = dates(spelling);
    UnaryOperator<String> amount = amounts(spelling);
    String delimiter = spelling.equals("german") ? ";" : ",";
    var bytes = new ByteArrayOutputStream();
    try (OutputStream out = spelling.equals("gzip") ? new GZIPOutputStream(bytes) : bytes) {
      for (String line : plain.toString(UTF_8).split("\n", -1)) {
        String[] fields = line.split(",", AMOUNTS + 3);
        boolean isRow = fields.length > AMOUNTS + 2;
        for (int i = 0; i < 2 && isRow && Character.isDigit(line.charAt(0)); i++) {
          fields[DATES + i] = date.apply(fields[DATES + i]);
          fields[AMOUNTS + i] = amount.apply(fields[AMOUNTS + i]);
        }
        out.write(((isRow ? String.join(delimiter, fields) : line) + "\n").getBytes(UTF_8));
      }
    }
    return bytes.toByteArray();
  }

  private static UnaryOperator<String> dates(String spelling) {
    String pattern =
        switch (spelling) {
          case "us" -> "MM/dd/yyyy";
          case "german" -> "dd.MM.yyyy";
          case "sas" -> "ddMMMyyyy";
          case "timestamps" -> "yyyy-MM-dd HH:mm:ss";
          default -> "yyyy-MM-dd";
        };
    var format = DateTimeFormatter.ofPattern(pattern, Locale.US);
    var random = new Random(1);
    return day ->
        format.format(LocalDate.parse(day).atStartOfDay().plusSeconds(random.nextInt(86_400)));
  }

  private static UnaryOperator<String> amounts(String spelling) {
    return switch (spelling) {
      case "zeros" -> cents -> cents + ".00";
      case "money" ->
          cents ->
              BigDecimal.valueOf(Long.parseLong(cents), 2).stripTrailingZeros().toPlainString();
      case "german" ->
          cents -> BigDecimal.valueOf(Long.parseLong(cents), 2).toString().replace('.', ',');
      case "blanks" -> cents -> cents.equals("0") ? "" : cents;
      case "doubles" -> cents -> Double.toString(Long.parseLong(cents) / Math.PI);
      default -> cents -> cents;
    };
  }
}
