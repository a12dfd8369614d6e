package org.deskfarm.engine.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.deskfarm.api.Combiner;
import org.deskfarm.api.DoubleField;
import org.deskfarm.api.DoubleSum;
import org.deskfarm.api.Emitter;
import org.deskfarm.api.Group;
import org.deskfarm.api.Job;
import org.deskfarm.api.Line;
import org.deskfarm.api.LineJob;
import org.deskfarm.api.Output;
import org.deskfarm.api.SumField;
import org.deskfarm.api.Total;
import org.deskfarm.api.Tuple;
import org.junit.jupiter.api.Test;

/** A sum of doubles must not depend on how the input was ordered or shared among maps. */
class ReproducibleSumsTest {
  private final Random random = new Random(1);
  private final List<Double> values =
      random
          .doubles(5000)
          .map(value -> Math.scalb(value - 0.5, random.nextInt(40)))
          .boxed()
          .toList();

  public static final class InReducer extends LineJob {
    private final DoubleField amount = value().doubleField();

    @Override
    public void map(Line line, Emitter out) {
      out.set(amount, Double.parseDouble(line.text().toString())).emit();
    }

    @Override
    public void reduce(Group group, Output out) {
      double total = 0;
      while (group.next()) {
        total += group.get(amount);
      }
      out.append(total).endLine();
    }
  }

  public static final class InCombiner extends LineJob implements Combiner {
    private final SumField amount = value().sumField();

    @Override
    public void map(Line line, Emitter out) {
      out.set(amount, Double.parseDouble(line.text().toString())).emit();
    }

    @Override
    public void combine(Total total, Tuple next) {
      total.add(amount, next);
    }

    @Override
    public void reduce(Group group, Output out) {
      DoubleSum total = new DoubleSum();
      while (group.next()) {
        total.add(group, amount);
      }
      out.append(total.value()).endLine();
    }
  }

  @Test
  void aReducerAddsInTheOrderOfTheValues() throws Exception {
    double inOrder = values.stream().sorted().reduce(0.0, Double::sum);

    assertThat(List.of(sum(InReducer.class, 1 << 20), sum(InReducer.class, 8192)))
        .containsOnly(inOrder);
  }

  @Test
  void aCombinersSumIsExact() throws Exception {
    BigDecimal exact =
        values.stream().map(BigDecimal::new).reduce(BigDecimal.ZERO, BigDecimal::add);

    assertThat(List.of(sum(InCombiner.class, 1 << 20), sum(InCombiner.class, 8192)))
        .containsOnly(exact.doubleValue());
  }

  private double sum(Class<? extends Job> job, int chunkSize) throws Exception {
    List<String> lines = new ArrayList<>(values.stream().map(String::valueOf).toList());
    Collections.shuffle(lines, random);
    var result = LocalJob.of(job).chunkSize(chunkSize).input("in", String.join("\n", lines)).run();
    return Double.parseDouble(result.lines().getFirst());
  }

  public static final class ListsSums extends LineJob {
    private final SumField amount = value().sumField();

    @Override
    public void map(Line line, Emitter out) {
      String[] terms = line.text().toString().split(" ");
      if (terms.length > 1) {
        var sum = new DoubleSum();
        Arrays.stream(terms).mapToDouble(Double::parseDouble).forEach(sum::add);
        out.set(amount, sum);
      } else if (!terms[0].equals("unset")) {
        out.set(amount, Double.parseDouble(terms[0]));
      }
      out.emit();
    }

    @Override
    public void reduce(Group group, Output out) {
      while (group.next()) {
        out.append(group.get(amount)).endLine();
      }
    }
  }

  @Test
  void tiesComeInTheOrderOfTheirSums() throws Exception {
    List<String> lines =
        new ArrayList<>(List.of("unset", "1 -1", "1e30 1", "-1e30 1", "1e308 1", "-Infinity"));
    values.forEach(value -> lines.add(value.toString()));
    var result = LocalJob.of(ListsSums.class).input("in", String.join("\n", lines)).run();

    assertThat(result.lines().stream().map(Double::valueOf).toList())
        .hasSameSizeAs(lines)
        .contains(0.0, 1e30, -1e30, 1e308)
        .isSorted();
  }
}
