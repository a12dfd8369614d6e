import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.deskfarm.api.Column;
import org.deskfarm.api.Combiner;
import org.deskfarm.api.CsvJob;
import org.deskfarm.api.Emitter;
import org.deskfarm.api.Group;
import org.deskfarm.api.IndependentKeys;
import org.deskfarm.api.LongField;
import org.deskfarm.api.Output;
import org.deskfarm.api.Row;
import org.deskfarm.api.Serial;
import org.deskfarm.api.Total;
import org.deskfarm.api.Tuple;

/**
 * Totals by policy that depend on all that a kept run could be stale in: the rows, their file's
 * name, a shipped file and a parameter of the reduce. Files in a folder hold a reduce, or fail it.
 */
public final class Tally extends CsvJob implements Combiner, IndependentKeys {
  private static final Serial POLICY = Serial.of(Column.named("policy_id"), "P", 10);
  private static final Column PAID = Column.named("paid_cents");

  private final LongField policy = groupBy().longField();
  private final LongField rows = value().longField();
  private final LongField paid = value().longField();
  private final LongField days = value().longField();
  private long rate;

  @Override
  public Set<String> reduceParameters() {
    return Set.of("night");
  }

  @Override
  public List<String> outputColumns() {
    return List.of("policy", "rows", "paid", "days", "night");
  }

  @Override
  public void map(Row row, Emitter out) throws Exception {
    if (rate == 0) {
      rate = Long.parseLong(Files.readString(Path.of("rate")).strip());
    }
    int day = row.file().indexOf("/day") + "/day".length();
    out.set(policy, row.getLong(POLICY))
        .set(rows, 1)
        .set(paid, rate * row.getLong(PAID))
        .set(days, Long.parseLong(row.file(), day, day + 4, 10))
        .emit();
  }

  @Override
  public void combine(Total total, Tuple next) {
    for (LongField field : List.of(rows, paid, days)) {
      total.set(field, total.get(field) + next.get(field));
    }
  }

  @Override
  public void reduce(Group group, Output out) throws Exception {
    if (group.get(policy) == 1) {
      Path gates = Path.of(parameter("gates"));
      while (Files.exists(gates.resolve("hold"))) {
        Thread.sleep(50);
      }
      if (Files.exists(gates.resolve("fail"))) {
        throw new IllegalStateException("told to fail");
      }
    }
    long[] sums = new long[3];
    while (group.next()) {
      sums[0] += group.get(rows);
      sums[1] += group.get(paid);
      sums[2] += group.get(days);
    }
    out.append('P').appendPadded(group.get(policy), 10);
    for (long sum : sums) {
      out.comma().append(sum);
    }
    out.comma().append(longParameter("night", 0)).endLine();
  }
}
