package org.deskfarm.engine.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import org.deskfarm.api.BadRecordException;
import org.deskfarm.api.Batch;
import org.deskfarm.api.BatchJob;
import org.deskfarm.api.Column;
import org.deskfarm.api.Combiner;
import org.deskfarm.api.CsvJob;
import org.deskfarm.api.DateField;
import org.deskfarm.api.DoubleField;
import org.deskfarm.api.Emitter;
import org.deskfarm.api.Group;
import org.deskfarm.api.LongField;
import org.deskfarm.api.Longs;
import org.deskfarm.api.Output;
import org.deskfarm.api.Records;
import org.deskfarm.api.Row;
import org.deskfarm.api.Serial;
import org.deskfarm.api.TextField;
import org.deskfarm.api.Total;
import org.deskfarm.api.Tuple;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A job on batches gives what the same job on rows gives, from tables and from text. */
class BatchJobsTest {
  private static final int ROWS = 20_000;
  private static final Column ID = Column.named("id");
  private static final Serial CODE = Serial.of(Column.named("code"), "C-", 4);
  private static final Column DAY = Column.named("day");
  private static final Column AMOUNT = Column.named("amount");
  private static final Column NOTE = Column.named("note");

  public static final class ByRow extends CsvJob {
    private final LongField year = groupBy().longField();
    private final LongField code = sortDescendingBy().longField();
    private final DateField day = value().dateField();
    private final LongField id = value().longField();
    private final LongField mills = value().longField();
    private final DoubleField amount = value().doubleField();
    private final TextField note = value().textField();

    @Override
    public void map(Row row, Emitter out) {
      String mode = parameter("mode");
      out.set(year, row.getYear(DAY))
          .setEpochDay(day, row.getEpochDay(DAY))
          .set(id, row.getLong(ID))
          .set(mills, row.getScaled(AMOUNT, mode.equals("plain") ? 2 : 3))
          .set(amount, row.getDouble(AMOUNT));
      if (!mode.equals("unset")) {
        out.set(code, row.getLong(CODE));
      }
      if (mode.equals("text")) {
        out.set(note, row.peekText(NOTE));
      }
      if (mode.equals("some") && row.getLong(ID) % 3 != 0) {
        out.discard();
      } else {
        out.emit();
      }
    }
  }

  public static final class ByBatch extends BatchJob {
    private final LongField year = groupBy().longField();
    private final LongField code = sortDescendingBy().longField();
    private final DateField day = value().dateField();
    private final LongField id = value().longField();
    private final LongField mills = value().longField();
    private final DoubleField amount = value().doubleField();
    private final TextField note = value().textField();

    @Override
    public void map(Batch rows, Emitter out) {
      String mode = parameter("mode");
      Records records =
          out.records(rows.size())
              .set(year, rows.getYears(DAY))
              .setEpochDays(day, rows.getEpochDays(DAY))
              .set(id, rows.getLongs(ID))
              .set(mills, rows.getScaled(AMOUNT, mode.equals("plain") ? 2 : 3))
              .set(amount, rows.getDoubles(AMOUNT));
      if (!mode.equals("unset")) {
        records.set(code, rows.getLongs(CODE));
      }
      if (mode.equals("text")) {
        records.set(note, row -> rows.row(row).peekText(NOTE));
      }
      if (mode.equals("some")) {
        Longs ids = rows.getLongs(ID);
        records.emitWhere(row -> ids.get(row) % 3 == 0);
      } else {
        records.emit();
      }
    }
  }

  public static final class Folded extends BatchJob implements Combiner {
    private final LongField code = groupBy().longField();
    private final LongField ids = value().longField();

    @Override
    public void map(Batch rows, Emitter out) {
      if (parameter("refuse", "").equals("many") && rows.size() > 1) {
        throw new BadRecordException("too many");
      }
      out.set(code, -1).set(ids, rows.size()).emit();
      out.records(rows.size()).set(code, rows.getLongs(CODE)).set(ids, rows.getLongs(ID)).emit();
    }

    @Override
    public void combine(Total total, Tuple next) {
      total.set(ids, total.get(ids) + next.get(ids));
    }

    @Override
    public void reduce(Group group, Output out) {
      long sum = 0;
      while (group.next()) {
        sum += group.get(ids);
      }
      out.append(sum).endLine();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "plain, yyyy-MM-dd, 3", "plain, d-MMM-yyyy, 1", "plain, yyyy-MM-dd, 0",
    "unset, yyyy-MM-dd, 1", "text, yyyy-MM-dd, 2", "some, yyyy-MM-dd, 1"
  })
  void batchesGiveWhatRowsGive(String mode, String spelling, int reducers) throws Exception {
    String file = String.join("\n", rows(spelling));
    var byRow = LocalJob.of(ByRow.class).input("a", file).reducers(reducers);
    var byBatch = LocalJob.of(ByBatch.class).input("a", file).reducers(reducers);

    List<String> expected = byRow.parameter("mode", mode).run().lines();
    assertThat(expected.size()).isGreaterThan(ROWS / 4);
    assertThat(byBatch.parameter("mode", mode).run().lines()).isEqualTo(expected);
  }

  /** The next row is bad in a column that is read earlier, and the one after it in its shape. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "100   | 1,C-0001,2024-01-01,,x      | amount is empty",
        "15000 | 1,C-0001,2024-01-01,,x      | amount is empty",
        "15000 | 1,C-10001,2024-01-01,1.00,x | code must be C- and 4 digits",
        "15000 | 1,C-0001,2023-02-29,1.00,x  | day",
        "15000 | ,C-0001,2024-01-01,1.00,x   | id is empty"
      })
  void theFirstBadRowIsNamed(int index, String row, String cause) {
    List<String> rows = rows("yyyy-MM-dd");
    rows.set(index, row);
    rows.set(index + 1, "1,C-0001,2024-13-01,1.00,x");
    rows.set(index + (index < 1000 ? 2 : 4000), "1,2");
    long line = String.join("\n", rows.subList(0, index + 1)).lines().count();
    var job = LocalJob.of(ByBatch.class).input("a", String.join("\n", rows));

    assertThatThrownBy(job.parameter("mode", "plain")::run)
        .hasMessageStartingWith("a, line " + line + ": " + cause);
  }

  @Test
  void aRowOfTheWrongShapeIsNotLostInABatch() {
    var job = LocalJob.of(Folded.class).input("a", "id,code\n1,C-0001\n2\n3,C-0001\n");

    assertThatThrownBy(job::run).hasMessageStartingWith("a, line 3: the row has 1 field");
  }

  @Test
  void aFailureThatNoRowRepeatsNamesTheWholeBatch() {
    var job = LocalJob.of(Folded.class).input("a", "id,code\n1,C-0001\n2,C-0001\n");

    assertThatThrownBy(job.parameter("refuse", "many")::run).hasMessage("a, line 2 to 3: too many");
  }

  @Test
  void columnsAndSingleRecordsAreFoldedTogether() throws Exception {
    var job = LocalJob.of(Folded.class).input("a", String.join("\n", rows("yyyy-MM-dd")));

    List<String> sums = job.run().lines();
    assertThat(sums.getFirst()).isEqualTo("" + ROWS);
    assertThat(sums.stream().skip(1).mapToLong(Long::parseLong).sum())
        .isEqualTo(ROWS * (ROWS - 1L) / 2);
  }

  private static List<String> rows(String spelling) {
    var random = new SplittableRandom(1);
    var day = DateTimeFormatter.ofPattern(spelling, Locale.US);
    List<String> rows = new ArrayList<>(List.of("id,code,day,amount,note"));
    for (int id = 0; id < ROWS; id++) {
      rows.add(
          "%d,C-%04d,%s,%s,%s"
              .formatted(
                  id,
                  random.nextInt(300),
                  day.format(
                      LocalDate.ofEpochDay(random.nextInt(-40_000, 40_000) / (1 + id / 6000))),
                  BigDecimal.valueOf(random.nextInt() >> random.nextInt(32), 2),
                  id % 9 == 0
                      ? "\"with, \"\"quotes\"\" and some more\""
                      : "a plain note of some length"));
    }
    return rows;
  }
}
