package org.deskfarm.engine.job;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.UncheckedIOException;
import java.nio.channels.ClosedByInterruptException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.deskfarm.api.BadRecordException;
import org.deskfarm.api.Column;
import org.deskfarm.api.Counter;
import org.deskfarm.api.CsvJob;
import org.deskfarm.api.DoubleField;
import org.deskfarm.api.Emitter;
import org.deskfarm.api.GeneratorJob;
import org.deskfarm.api.Group;
import org.deskfarm.api.Line;
import org.deskfarm.api.LineJob;
import org.deskfarm.api.LongField;
import org.deskfarm.api.Output;
import org.deskfarm.api.Row;
import org.deskfarm.api.Text;
import org.deskfarm.api.TextField;
import org.deskfarm.engine.TaskException;
import org.deskfarm.engine.process.ClassPath;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each easy mistake in a job gets the right answer, or a failure that names it. */
@Tag("slow")
class MistakesTest {
  private static final Column A = Column.named("a");
  private static final Column B = Column.named("b");

  public static final class Threads extends GeneratorJob {
    private final LongField thread = groupBy().longField();
    private final LongField same = value().longField();

    @Override
    public void generate(int task, int tasks, Emitter out) {
      Counter steps = counter("steps");
      boolean lines = parameter("lines", "no").equals("yes");
      try (var pool = Executors.newFixedThreadPool(4)) {
        for (int each = 0; each < 4; each++) {
          int own = each;
          pool.execute(
              () -> {
                for (int step = 0; step < 20_000; step++) {
                  steps.increment();
                  if (lines) {
                    out.output().append(own).tab().append(own).endLine();
                  } else {
                    out.set(thread, own).set(same, own).emit();
                  }
                }
              });
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"shuffled", "emitted", "lines"})
  void threadsLoseAndMixNothing(String how) throws Exception {
    LocalJob.Result result =
        LocalJob.of(Threads.class)
            .reducers(how.equals("shuffled") ? 2 : 0)
            .parameter("lines", how.equals("lines") ? "yes" : "no")
            .run();

    assertThat(result.lines()).hasSize(80_000).containsOnly("0\t0", "1\t1", "2\t2", "3\t3");
    assertThat(result.counters()).containsEntry("steps", 80_000L);
  }

  public static final class Unawaited extends GeneratorJob {
    private final LongField key = groupBy().longField();

    @Override
    public void generate(int task, int tasks, Emitter out) {
      long millis = longParameter("millis", 0);
      var pool = Executors.newSingleThreadExecutor(work -> new Thread(work, "straggler"));
      pool.execute(
          () -> {
            try {
              Thread.sleep(millis);
            } catch (InterruptedException e) {
              throw new IllegalStateException(e);
            }
            out.set(key, 7).emit();
          });
    }
  }

  @Test
  void aThreadThatTheJobDoesNotWaitForIsAwaitedOrNamed() throws Exception {
    assertThat(LocalJob.of(Unawaited.class).parameter("millis", "200").run().lines())
        .containsExactly("7");
    assertThatThrownBy(() -> LocalJob.of(Unawaited.class).parameter("millis", "600000").run())
        .hasMessageContaining("\"straggler\" was still at work");
  }

  public static final class Stumbling extends GeneratorJob {
    private final LongField key = groupBy().longField();

    @Override
    public void generate(int task, int tasks, Emitter out) throws InterruptedException {
      boolean interrupted = parameter("how", "").equals("interrupted");
      Runnable work =
          () -> {
            out.set(key, 7).emit();
            throw new IllegalStateException(
                "no rate", interrupted ? new InterruptedException() : null);
          };
      switch (parameter("how", "")) {
        case "virtual" -> Thread.startVirtualThread(work).join();
        case "pool" -> {
          try (var pool = Executors.newSingleThreadExecutor()) {
            pool.execute(work);
          }
        }
        case "daemons" -> {
          var slowToEnd =
              new ThreadPoolExecutor(
                  1,
                  1,
                  0,
                  TimeUnit.SECONDS,
                  new LinkedBlockingQueue<>(),
                  Thread.ofPlatform()
                      .daemon()
                      .uncaughtExceptionHandler(
                          (thread, thrown) -> {
                            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(200));
                            thread.getThreadGroup().uncaughtException(thread, thrown);
                          })
                      .factory());
          try (slowToEnd) {
            slowToEnd.execute(
                () -> {
                  throw new IllegalStateException("no rate");
                });
          }
        }
        case "channel" ->
            Thread.ofPlatform()
                .start(
                    () -> {
                      throw new IllegalStateException(
                          new UncheckedIOException(new ClosedByInterruptException()));
                    })
                .join();
        default -> Thread.ofPlatform().start(work).join();
      }
    }
  }

  @Test
  void anExceptionThatEndsOneOfItsThreadsFailsTheTaskUnlessItIsAnInterrupt() throws Exception {
    for (String how : new String[] {"thread", "virtual", "pool", "daemons"}) {
      assertThatThrownBy(() -> LocalJob.of(Stumbling.class).parameter("how", how).run(), how)
          .hasMessageContaining("threw java.lang.IllegalStateException: no rate");
    }
    assertThat(LocalJob.of(Stumbling.class).parameter("how", "interrupted").run().lines())
        .containsExactly("7");
    assertThat(LocalJob.of(Stumbling.class).parameter("how", "channel").run().lines()).isEmpty();
  }

  public static final class Logging extends GeneratorJob {
    public Logging() {
      Thread.setDefaultUncaughtExceptionHandler((_, _) -> {});
    }

    @Override
    public void generate(int task, int tasks, Emitter out) throws InterruptedException {
      Thread.ofPlatform()
          .start(
              () -> {
                throw new IllegalStateException("no rate");
              })
          .join();
    }
  }

  @Test
  void aDefaultHandlerThatTheJobSetsUpHidesNoException() {
    var before = Thread.getDefaultUncaughtExceptionHandler();
    try {
      assertThatThrownBy(() -> LocalJob.of(Logging.class).reducers(0).run())
          .hasMessageContaining("no rate");
    } finally {
      Thread.setDefaultUncaughtExceptionHandler(before);
    }
  }

  /** Prices three claims in threads, and catches what the second throws. */
  public static final class Hiding extends GeneratorJob {
    public static void main(String[] arguments) throws InterruptedException {
      price(arguments[0], System.out::println);
    }

    @Override
    public void generate(int task, int tasks, Emitter out) throws InterruptedException {
      price(parameter("how"), line -> out.output().append(line).endLine());
    }

    private static void price(String how, Consumer<String> out) throws InterruptedException {
      for (String claim : List.of("1", "no rate", "3")) {
        Runnable work = () -> out.accept("paid " + Long.parseLong(claim));
        if (how.equals("scheduled")) {
          try (var pool = Executors.newScheduledThreadPool(1)) {
            pool.execute(work);
          }
        } else {
          Thread.ofPlatform().uncaughtExceptionHandler((_, _) -> {}).start(work).join();
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"scheduled", "handler"})
  void aJobThatCatchesItsThreadsExceptionsGivesAPlainProgramsLines(String how) throws Exception {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    Process plain =
        new ProcessBuilder(java, "-cp", ClassPath.absolute(), Hiding.class.getName(), how).start();
    List<String> lines = plain.inputReader(UTF_8).readAllLines();
    assertThat(plain.errorReader(UTF_8).readAllAsString()).doesNotContain("no rate");
    assertThat(plain.waitFor()).isZero();

    assertThat(LocalJob.of(Hiding.class).parameter("how", how).reducers(0).run().lines())
        .hasSize(2)
        .isEqualTo(lines);
  }

  public static final class Late extends GeneratorJob {
    private final LongField key = groupBy().longField();

    @Override
    @SuppressWarnings("FutureReturnValueIgnored")
    public void generate(int task, int tasks, Emitter out) throws InterruptedException {
      Runnable write = () -> out.set(key, 7).emit();
      Runnable doze = () -> LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(30));
      Runnable late =
          () -> {
            doze.run();
            write.run();
          };
      switch (parameter("how", "")) {
        case "daemon" -> Thread.ofPlatform().daemon().start(late);
        case "virtual" -> Thread.startVirtualThread(late);
        case "common pool" -> ForkJoinPool.commonPool().execute(late);
        case "delayed" -> CompletableFuture.delayedExecutor(30, TimeUnit.SECONDS).execute(write);
        case "scheduled" ->
            Executors.newScheduledThreadPool(1).schedule(write, 30, TimeUnit.SECONDS);
        case "just too late" ->
            CompletableFuture.delayedExecutor(500, TimeUnit.MILLISECONDS).execute(write);
        default -> {
          Thread.ofPlatform().daemon().start(doze);
          Thread.startVirtualThread(doze);
          Thread.startVirtualThread(write).join();
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"daemon", "virtual", "common pool", "delayed", "scheduled", "just too late"})
  void aRecordThatComesLateIsNeverLostInSilence(String how) throws Exception {
    LocalJob job = LocalJob.of(Late.class).parameter("how", how).reducers(how.length() % 2);
    try {
      assertThat(job.run().lines()).containsExactly("7");
    } catch (TaskException e) {
      assertThat(e).hasMessageContaining("might be lost");
    }
  }

  @Test
  void threadsThatCannotWriteMayStay() throws Exception {
    assertThat(LocalJob.of(Late.class).run().lines()).containsExactly("7");
  }

  public static final class Skips extends CsvJob {
    private final LongField key = groupBy().longField();
    private final LongField positive = value().longField();
    private final LongField negative = value().longField();

    @Override
    public void map(Row row, Emitter out) {
      try {
        long amount = row.getLong(B);
        out.set(amount > 0 ? positive : negative, amount).set(key, row.getLong(A)).emit();
      } catch (BadRecordException e) {
        if (parameter("discard", "no").equals("yes")) {
          out.discard();
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aSkippedRowLeavesNoTrace(int reducers) throws Exception {
    LocalJob job = LocalJob.of(Skips.class).reducers(reducers);

    assertThat(job.input("in.csv", "a,b\nx,7\n2,5\n").run().lines()).containsExactly("2\t5\t0");
    job.input("in.csv", "a,b\nx,-7\n2,5\n");
    assertThatThrownBy(job::run).hasMessageContaining("field 3").hasMessageContaining("discard()");
    assertThat(job.parameter("discard", "yes").run().lines()).containsExactly("2\t5\t0");
  }

  public static final class Keeps extends CsvJob {
    private final TextField key = groupBy().textField();
    private final TextField item = sortBy().textField();
    private final List<Text> mapped = new ArrayList<>();

    @Override
    public void map(Row row, Emitter out) {
      mapped.add(row.getText(B));
    }

    @Override
    public void finishMap(Emitter out) {
      mapped.forEach(text -> out.set(key, "all").set(item, text).emit());
    }

    @Override
    public void reduce(Group group, Output out) {
      List<Text> items = new ArrayList<>();
      for (int pass = 0; pass < longParameter("passes", 1); pass++) {
        while (group.next()) {
          items.add(group.get(item));
        }
      }
      out.append(items + " " + group.ended()).endLine();
    }
  }

  @Test
  void keptTextsStayAsTheyWereAndASecondPassFails() throws Exception {
    LocalJob job = LocalJob.of(Keeps.class).input("in.csv", "a,b\n1,hail\n2,fire\n3,flood\n");

    assertThat(job.run().lines()).containsExactly("[fire, flood, hail] true");
    assertThatThrownBy(job.parameter("passes", "2")::run).hasMessageContaining("only once");
  }

  public static final class KeepsLines extends LineJob {
    private final List<Line> lines = new ArrayList<>();
    private final List<Text> words = new ArrayList<>();

    @Override
    public void map(Line line, Emitter out) {
      lines.add(line);
      line.text().words().forEach(words::add);
    }

    @Override
    public void finishMap(Emitter out) {
      lines.forEach(line -> out.output().append(line.lineNumber()).append(line.text()).endLine());
      out.output().append(words.toString()).endLine();
    }
  }

  public static final class KeepsRows extends CsvJob {
    private final List<Row> rows = new ArrayList<>();

    @Override
    public void map(Row row, Emitter out) {
      rows.add(row);
      out.output().append(rows.getFirst().getLong(A)).endLine();
    }
  }

  @Test
  void keptLinesStayAsTheyWereAndAKeptRowFails() throws Exception {
    assertThat(LocalJob.of(KeepsLines.class).input("in", "a b\nc\n").run().lines())
        .containsExactly("1a b", "2c", "[a, b, c]");
    assertThat(LocalJob.of(KeepsRows.class).input("in.csv", "a,b\n1,2\n").run().lines())
        .containsExactly("1");
    assertThatThrownBy(LocalJob.of(KeepsRows.class).input("in.csv", "a,b\n1,2\n3,4\n")::run)
        .hasMessageContaining("line 3")
        .hasMessageContaining("A Row is reused");
  }

  public static final class KeepsRowInHelper extends CsvJob {
    private static final class Largest {
      @Nullable Row row;
    }

    private final Largest largest = new Largest();

    @Override
    public void map(Row row, Emitter out) {
      if (largest.row == null || row.getLong(A) > largest.row.getLong(A)) {
        largest.row = row;
        out.output().append(row.getLong(A)).endLine();
      }
    }
  }

  @Test
  void aRowThatAHelperKeepsFailsToo() {
    assertThatThrownBy(LocalJob.of(KeepsRowInHelper.class).input("in.csv", "a,b\n1,2\n3,4\n")::run)
        .hasMessageContaining("A Row is reused");
  }

  public static final class Bands extends CsvJob {
    private final DoubleField band = groupBy().doubleField();
    private final DoubleField rounded = value().doubleField();

    @Override
    public void map(Row row, Emitter out) {
      double value = Math.rint(row.getDouble(A));
      out.set(band, value).set(rounded, value).emit();
    }
  }

  @Test
  void theTwoZerosAreOneKeyAndTwoValues() throws Exception {
    assertThat(LocalJob.of(Bands.class).input("in.csv", "a,b\n-0.3,\n0.3,\n").run().lines())
        .containsExactlyInAnyOrder("0.0\t-0.0", "0.0\t0.0");
  }

  public static final class Notes extends CsvJob {
    private final LongField claim = groupBy().longField();
    private final TextField note = value().textField();

    @Override
    public void map(Row row, Emitter out) {
      try {
        out.set(claim, row.getLong(A)).set(note, row.getText(B)).emit();
      } catch (RuntimeException e) {
        counter("swallowed").increment();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"a\nb", "a\rb", "a\tb", "a long café note\nin two lines"})
  void aTextThatWouldSplitItsRecordFailsEvenIfTheJobHidesIt(String note) {
    LocalJob job = LocalJob.of(Notes.class).input("in.csv", "a,b\n1,\"" + note + "\"\n");
    String cause = note.contains("\t") ? "a tab" : "a line break";

    assertThatThrownBy(job::run).hasMessageContaining(cause);
    assertThatThrownBy(job.reducers(0)::run).hasMessageContaining(cause);
  }

  public static final class Writes extends CsvJob {
    @Override
    public void map(Row row, Emitter out) {
      Text value =
          switch (parameter("how", "")) {
            case "peeked" -> row.peekText(B);
            case "peeked and copied" -> row.peekText(B).copy();
            case "wrapped" -> new Text().wrap(row.getText(B));
            default -> row.getText(B);
          };
      out.output().append(Text.of("heading\n")).append(value).endLine();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"got", "peeked", "peeked and copied", "wrapped"})
  void aJobMayWriteLineBreaksOfItsOwnButNotAValuesByAccident(String how) throws Exception {
    LocalJob job = LocalJob.of(Writes.class).parameter("how", how);
    assertThat(job.input("in.csv", "a,b\n1,x\n").run().lines()).containsExactly("heading", "x");
    assertThatThrownBy(job.input("in.csv", "a,b\n1,\"x\ny\"\n")::run)
        .hasMessageContaining("line 2")
        .hasMessageContaining("a line break");
  }

  public static final class Numbered extends LineJob {
    private final LongField number = groupBy().longField();
    private final TextField text = value().textField();

    @Override
    public void map(Line line, Emitter out) {
      out.set(number, line.lineNumber()).set(text, line.text()).emit();
    }
  }

  @Test
  void aLinePassesThroughWithItsTabs() throws Exception {
    assertThat(LocalJob.of(Numbered.class).input("in", "é\tb\n").run().lines())
        .containsExactly("1\té\tb");
  }
}
