package org.deskfarm.sql.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.deskfarm.sql.plan.Twins.Limits;
import org.deskfarm.testing.KnownBug;
import org.deskfarm.testing.Rank;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** However a percentile is written, tasks share it out and give DuckDB's value. */
@Tag("slow")
class PercentilesTest {
  private static final Pattern WHOLE_GROUP = Pattern.compile("(quantile\\w*|median)\\W*\"\\(");

  @AutoClose
  private static final Twins TWINS =
      new Twins()
          .with(
              "/t",
              """
              SELECT least(floor(sqrt(i)), 16)::INTEGER AS k, nullif(r, 5) AS whole, r / 7 AS real8, (r / 7)::FLOAT AS real4,
                (r / 7)::DECIMAL(12, 2) AS short, (r::HUGEINT * 1234567890123.4567)::DECIMAL(30, 4) AS wide, 'w' || r AS word,
                DATE '1969-01-01' + r AS day, make_timestamp(r::BIGINT * 1234567890123) AS moment
              FROM (SELECT i, (hash(i) % 2001)::INTEGER - 600 AS r FROM range(1200) t(i))
              """);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "whole",
        "real8",
        "real4",
        "short",
        "wide",
        "word",
        "day",
        "moment",
        "moment::TIMESTAMPTZ"
      })
  void ofEachType(String column) {
    Stream.of(
            "median(@)",
            "quantile_cont(@, 1 - 1/200), percentile_cont(0.3) WITHIN GROUP (ORDER BY @ DESC)",
            "quantile_disc(@, [0.1::DOUBLE * 3, 1 / 3, 1e-5]), quantile_disc(@, -0.2),"
                + " quantile_disc(@, 1)",
            "percentile_disc(0) WITHIN GROUP (ORDER BY @ DESC), percentile_disc(2 / 5) WITHIN GROUP"
                + " (ORDER BY @ DESC)")
        .filter(calls -> !column.equals("word") || !calls.contains("_cont"))
        .map(calls -> "SELECT k, " + calls.replace("@", column) + " FROM '/t' GROUP BY k")
        .forEach(
            statement -> {
              LocalChain chain = TWINS.assertEqual(statement, Limits.STEPWISE);
              assertThat(chain.jobs.toString()).as(statement).doesNotContainPattern(WHOLE_GROUP);
            });
  }

  @Test
  @KnownBug(
      slug = "percentile_of_times_needs_one_task",
      rank = Rank.BROKEN_PROMISE,
      summary =
          "A median of times of day or of intervals isn't shared out, nor is `quantile_cont` of"
              + " times of day, so each group must fit one task. Take it of their `epoch()`.",
      failsWith = "one task takes each group.*moment::TIME.*to_seconds")
  void ofTimesOfDayAndIntervals() {
    assertThat(
            Stream.of("moment::TIME", "to_seconds(whole)")
                .map(value -> "SELECT k, median(%s)::VARCHAR FROM '/t' GROUP BY k".formatted(value))
                .filter(
                    statement ->
                        WHOLE_GROUP
                            .matcher(TWINS.assertEqual(statement, Limits.STEPWISE).jobs.toString())
                            .find()))
        .as("statements in which one task takes each group")
        .isEmpty();
  }
}
