import org.deskfarm.api.Column;
import org.deskfarm.api.CsvJob;
import org.deskfarm.api.Emitter;
import org.deskfarm.api.Group;
import org.deskfarm.api.IndependentKeys;
import org.deskfarm.api.LongField;
import org.deskfarm.api.Output;
import org.deskfarm.api.Row;
import org.deskfarm.api.TextField;

/** Counts each customer's bursts of orders, which takes a secondary sort by time. */
public final class Sessions extends CsvJob implements IndependentKeys {
  private static final Column CUSTOMER = Column.named("customer");
  private static final Column SECOND = Column.named("second");
  private static final long PAUSE_SECONDS = 86_400;

  private final TextField customer = groupBy().textField();
  private final LongField second = sortBy().longField();

  @Override
  public void map(Row row, Emitter out) {
    out.set(customer, row.getText(CUSTOMER)).set(second, row.getLong(SECOND)).emit();
  }

  @Override
  public void reduce(Group group, Output out) {
    long sessions = 0;
    long last = -2 * PAUSE_SECONDS;
    while (group.next()) {
      sessions += group.get(second) - last > PAUSE_SECONDS ? 1 : 0;
      last = group.get(second);
    }
    out.append(group.get(customer)).comma().append(sessions).endLine();
  }
}
