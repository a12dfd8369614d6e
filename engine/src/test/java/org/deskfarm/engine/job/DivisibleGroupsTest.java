package org.deskfarm.engine.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.deskfarm.api.DivisibleGroups;
import org.deskfarm.api.DoubleField;
import org.deskfarm.api.DoubleSum;
import org.deskfarm.api.Emitter;
import org.deskfarm.api.Group;
import org.deskfarm.api.Line;
import org.deskfarm.api.LineJob;
import org.deskfarm.api.LongField;
import org.deskfarm.api.Output;
import org.deskfarm.api.Summary;
import org.deskfarm.api.Text;
import org.deskfarm.api.TextField;
import org.deskfarm.api.Tuple;
import org.deskfarm.engine.TaskException;
import org.deskfarm.format.wire.GroupSummary;
import org.deskfarm.format.wire.Task;
import org.junit.jupiter.api.Test;

class DivisibleGroupsTest {
  /** Lists each group's distinct words in order, so it shows a word that is in two segments. */
  public static final class Words extends LineJob implements DivisibleGroups {
    private final TextField name = partitionBy().textField();
    private final LongField length = groupBy().longField();
    private final TextField word = sortBy().textField();
    private final LongField number = sortBy().longField();

    @Override
    public void map(Line line, Emitter out) {
      String[] fields = line.text().toString().split(" ", -1);
      out.set(name, fields[0].replace('0', '\0')).set(length, -fields[1].length());
      out.set(word, fields[1]).set(number, line.lineNumber()).emit();
    }

    @Override
    public void reduce(Group group, Output out) {
      out.append(group.get(name)).append(group.get(length));
      distinct(group).forEach(each -> out.tab().append(each));
      out.endLine();
    }

    @Override
    public void summarize(Group segment, Summary summary) {
      distinct(segment).forEach(summary::add);
    }

    @Override
    public void merge(Tuple key, List<Summary> summaries, Output out) {
      counter("extra segments").add(summaries.size() - 1);
      out.append(key.get(name)).append(key.get(length));
      for (Summary summary : summaries) {
        while (summary.hasNext()) {
          out.tab().append(summary.nextText());
        }
      }
      out.endLine();
    }

    private Set<Text> distinct(Group group) {
      Set<Text> words = new LinkedHashSet<>();
      while (group.next()) {
        words.add(group.get(word));
      }
      return words;
    }
  }

  /** All its records are one group. */
  public static class Sum extends LineJob implements DivisibleGroups {
    final DoubleField amount = sortDescendingBy().doubleField();

    @Override
    public void map(Line line, Emitter out) {
      out.set(amount, Double.parseDouble(line.text().toString())).emit();
    }

    @Override
    public void summarize(Group segment, Summary summary) {
      var sum = new DoubleSum();
      while (segment.next()) {
        sum.add(segment.get(amount));
      }
      summary.add(sum);
      for (long extra = longParameter("padding", 0); extra > 0; extra--) {
        summary.add(0.5);
      }
    }

    @Override
    public void merge(Tuple key, List<Summary> summaries, Output out) {
      var sum = new DoubleSum();
      for (Summary summary : summaries) {
        summary.addNextTo(sum).add(summary.hasNext() ? (double) summary.nextLong() : 0);
      }
      out.append(sum.value()).tab().append(summaries.size()).endLine();
    }
  }

  public static final class Unsorted extends LineJob implements DivisibleGroups {
    private final TextField word = groupBy().textField();

    @Override
    public void map(Line line, Emitter out) {
      out.set(word, line.text()).emit();
    }

    @Override
    public void summarize(Group segment, Summary summary) {}

    @Override
    public void merge(Tuple key, List<Summary> summaries, Output out) {}
  }

  @Test
  void thePartsHaveTheSameBytesWhereverTheGroupsAreCut() throws Exception {
    var random = new Random(1);
    // With zeros, and around the length at which boundaries end.
    List<String> names =
        List.of(
            "",
            "a",
            "a0",
            "a00b",
            "0",
            "é",
            "x".repeat(88),
            "x".repeat(89),
            "x".repeat(90),
            "x".repeat(200));
    var input = new StringBuilder();
    for (int line = 0; line < 3_000; line++) {
      input.append(names.get(random.nextInt(names.size()))).append(' ');
      input.append(line % 50 == 0 ? "" : "" + random.nextInt(30)).append('\n');
    }
    LocalJob job =
        LocalJob.of(Words.class).input("/a", input.toString()).chunkSize(60_000).reducers(3);
    List<String> whole = job.run().parts();

    for (int cuts : new int[] {5, 20, 150}) {
      LocalJob.Result cut = job.cuts(cuts).run();
      assertThat(cut.parts()).isEqualTo(whole);
      assertThat(cut.counters().get("extra segments")).isGreaterThan(cuts / 3);
    }
  }

  @Test
  void aJobWithNoKeyIsSplitTooAndItsSumIsExact() throws Exception {
    assertThat(sum().run().lines()).containsExactly("1.0\t3");
  }

  @Test
  void mistakesAreNamed() {
    assertThatThrownBy(sum().parameter("padding", "500")::run)
        .hasMessageContainingAll("summarize threw", "4096 bytes");
    assertThatThrownBy(sum().parameter("padding", "1")::run)
        .hasMessageContainingAll("merge threw", "is no LONG");
    assertThatThrownBy(LocalJob.of(Unsorted.class)::run)
        .isInstanceOf(InvalidJobException.class)
        .hasMessageContaining("sortBy");
  }

  @Test
  void aSummaryIsSealedAndAnyDamageNamesIt() {
    Task.Builder task = Task.newBuilder().setAttempt(7).setKey(ByteString.copyFrom(new byte[32]));
    task.getReduceBuilder().addSplitGroups(ByteString.EMPTY);
    byte[] content = Text.of("a secret").toByteArray();
    GroupSummary summary = SealedSummaries.seal(task.build(), 0, ByteString.EMPTY, content);
    byte[] flipped = summary.getSealed().toByteArray();
    flipped[flipped.length / 2] ^= 1;

    assertThat(summary.getSealed().toStringUtf8()).doesNotContain("secret");
    assertThat(SealedSummaries.open(task.build(), summary)).isEqualTo(content);
    for (GroupSummary.Builder damaged :
        List.of(
            summary.toBuilder().setDigest(1),
            summary.toBuilder().setSealed(ByteString.copyFrom(flipped)))) {
      assertThatThrownBy(() -> SealedSummaries.open(task.build(), damaged.build()))
          .isInstanceOfSatisfying(
              TaskException.class, e -> assertThat(e.failure().getDamagedObject()).isEqualTo(7));
    }
  }

  private static LocalJob sum() {
    return LocalJob.of(Sum.class).input("/a", "1e100\n1\n-1e100\n").cuts(3);
  }
}
