package org.deskfarm.engine.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.Map;
import java.util.stream.IntStream;
import org.deskfarm.api.Column;
import org.deskfarm.api.Combiner;
import org.deskfarm.api.Counter;
import org.deskfarm.api.CsvJob;
import org.deskfarm.api.DateField;
import org.deskfarm.api.DoubleField;
import org.deskfarm.api.Emitter;
import org.deskfarm.api.GeneratorJob;
import org.deskfarm.api.Group;
import org.deskfarm.api.Line;
import org.deskfarm.api.LineJob;
import org.deskfarm.api.LongField;
import org.deskfarm.api.Output;
import org.deskfarm.api.Row;
import org.deskfarm.api.TextField;
import org.deskfarm.api.Total;
import org.deskfarm.api.Tuple;
import org.deskfarm.engine.TaskException;
import org.deskfarm.format.wire.TaskFailure.Blame;
import org.junit.jupiter.api.Test;

/** Public, because jobs must be. */
public class JavaJobsTest {
  private static final String LOSSES =
      """
      region,day,loss
      north,2021-01-01,-2.5
      south,2020-01-01,1
      north,1960-06-30,7
      north,2021-01-01,
      north,2021-01-01,0.5
      """;

  /** Uses the default reduce, and leaves an empty loss unset. */
  public static class Losses extends CsvJob {
    final TextField region = partitionBy().textField();
    final DateField day = groupBy().dateField();
    final DoubleField loss = sortDescendingBy().doubleField();

    @Override
    public void map(Row row, Emitter out) {
      out.set(region, row.getText(Column.named("region")));
      out.set(day, row.getDate(Column.named("day")));
      if (!row.isEmpty(Column.named("loss"))) {
        out.set(loss, row.getDouble(Column.named("loss")));
      }
      out.emit();
    }
  }

  @Test
  void sortsWithinGroupsAndKeepsAPrefixInOnePart() throws Exception {
    var result = LocalJob.of(Losses.class).input("/l", LOSSES).chunkSize(30).reducers(9).run();
    assertThat(result.lines()).hasSize(5);
    assertThat(String.join("|", result.parts()))
        .contains(
            """
            north\t1960-06-30\t7.0
            north\t2021-01-01\t0.5
            north\t2021-01-01\t0.0
            north\t2021-01-01\t-2.5
            """);
  }

  @Test
  void withNoReducersRecordsBecomeLinesInInputOrder() throws Exception {
    assertThat(LocalJob.of(Losses.class).input("/l", LOSSES).reducers(0).run().lines())
        .containsExactly(
            "north\t2021-01-01\t-2.5",
            "south\t2020-01-01\t1.0",
            "north\t1960-06-30\t7.0",
            "north\t2021-01-01\t0.0",
            "north\t2021-01-01\t0.5");
  }

  public static class Largest extends Losses {
    private int groups;

    @Override
    public void reduce(Group group, Output out) {
      groups++;
      if (group.get(day).getYear() > 2000 && group.next()) {
        out.append(group.get(region)).comma().append(group.get(loss)).endLine();
      }
    }

    @Override
    public void finishReduce(Output out) {
      out.append(groups).endLine();
    }
  }

  @Test
  void aReducerMayLeaveAGroupUnread() throws Exception {
    assertThat(LocalJob.of(Largest.class).input("/l", LOSSES).run().lines())
        .containsExactly("north,0.5", "south,1.0", "3");
  }

  public static class ReadsTooEarly extends Losses {
    @Override
    public void reduce(Group group, Output out) {
      out.append(group.get(loss));
    }
  }

  @Test
  void aReducerThatThrowsIsToldItsKey() {
    assertThatThrownBy(() -> LocalJob.of(ReadsTooEarly.class).input("/l", LOSSES).run())
        .hasMessageContainingAll("Key (\"north\", 1960-06-30): reduce threw", "group.next()");
  }

  public static class Grep extends LineJob {
    private final Counter matches = counter("matches");
    private String pattern;

    @Override
    public void setUp() {
      pattern = parameter("pattern");
    }

    @Override
    public void map(Line line, Emitter out) throws IOException {
      if (line.text().isEmpty()) {
        throw new IOException("no text");
      }
      if (line.text().toString().contains(pattern)) {
        matches.increment();
        out.output().append(line.file()).append(':').append(line.lineNumber()).endLine();
      }
    }
  }

  @Test
  void aMapsOnlyJobHasParametersCountersAndFileNames() throws Exception {
    LocalJob job = LocalJob.of(Grep.class).parameter("pattern", "x").chunkSize(4);
    var result = job.input("/a", "ox\nass\nfox\n").input("/b", "axe").run();
    assertThat(result.lines()).containsExactly("/a:1", "/a:3", "/b:1");
    assertThat(result.counters()).isEqualTo(Map.of("matches", 3L));
  }

  @Test
  void aMapperThatThrowsIsToldTheFileLineAndCause() {
    LocalJob job = LocalJob.of(Grep.class).parameter("pattern", "x").input("/a", "a\nb\n\nc");
    assertThatThrownBy(job.chunkSize(2)::run)
        .hasMessageStartingWith("/a, line 3: map threw java.io.IOException: no text")
        .isInstanceOfSatisfying(
            TaskException.class, e -> assertThat(e.failure().getBlame()).isEqualTo(Blame.PROGRAM));
  }

  /** The largest number for each remainder, with a name that has to travel with it. */
  public static class Champions extends GeneratorJob implements Combiner {
    private final LongField remainder = groupBy().longField();
    private final LongField number = value().longField();
    private final TextField name = value().textField();
    private final Counter reduced = counter("reduced");

    @Override
    public void generate(int task, int tasks, Emitter out) {
      for (int each = task; each < longParameter("below", 0); each += tasks) {
        // A name that is longer than the one it replaces takes new memory.
        String padded = "n" + each + " ".repeat(each % 7);
        out.set(name, padded).set(remainder, each % 10).set(number, each).emit();
      }
    }

    @Override
    public void combine(Total total, Tuple next) {
      if (next.get(number) > total.get(number)) {
        total.set(number, next.get(number));
        total.set(name, next.get(name));
      }
    }

    @Override
    public void reduce(Group group, Output out) {
      long best = -1;
      String bestName = "";
      while (group.next()) {
        reduced.increment();
        if (group.get(number) > best) {
          best = group.get(number);
          bestName = group.get(name).toString().strip();
        }
      }
      out.append(bestName).endLine();
    }
  }

  @Test
  void generatorsAndCombinersWorkWithAndWithoutSpills() throws Exception {
    String[] expected =
        IntStream.range(49_990, 50_000).mapToObj(n -> "n" + n).toArray(String[]::new);
    LocalJob job = LocalJob.of(Champions.class).parameter("below", "50000").generators(3);
    var roomy = job.run();
    assertThat(roomy.lines()).containsExactly(expected);
    assertThat(roomy.counters()).containsEntry("reduced", 30L);
    var cramped = job.memory(100_000).run();
    assertThat(cramped.lines()).containsExactly(expected);
    assertThat(cramped.counters().get("reduced")).isBetween(31L, 500L);
  }
}
