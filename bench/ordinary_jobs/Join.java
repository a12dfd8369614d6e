import org.deskfarm.api.Column;
import org.deskfarm.api.CsvJob;
import org.deskfarm.api.DoubleField;
import org.deskfarm.api.Emitter;
import org.deskfarm.api.Group;
import org.deskfarm.api.IndependentKeys;
import org.deskfarm.api.LongField;
import org.deskfarm.api.Output;
import org.deskfarm.api.Row;
import org.deskfarm.api.TextField;

/** Joins orders to their customers: a text key, a double and wide values. */
public final class Join extends CsvJob implements IndependentKeys {
  private static final Column CUSTOMER = Column.named("customer");
  private static final Column ADDRESS = Column.named("address");
  private static final Column ID = Column.named("id");
  private static final Column AMOUNT = Column.named("amount");
  private static final Column NOTE = Column.named("note");

  private final TextField customer = groupBy().textField();
  private final LongField side = sortBy().longField();
  private final LongField id = value().longField();
  private final DoubleField amount = value().doubleField();
  private final TextField text = value().textField();

  @Override
  public void map(Row row, Emitter out) {
    out.set(customer, row.getText(CUSTOMER));
    if (row.has(ADDRESS)) {
      out.set(side, 0).set(text, row.getText(ADDRESS)).emit();
    } else {
      out.set(side, 1).set(id, row.getLong(ID)).set(amount, row.getDouble(AMOUNT));
      out.set(text, row.getText(NOTE)).emit();
    }
  }

  @Override
  public void reduce(Group group, Output out) {
    String address = "";
    while (group.next()) {
      if (group.get(side) == 0) {
        address = group.get(text).toString();
      } else if (!address.isEmpty()) {
        out.append(group.get(id)).comma().append(group.get(customer)).comma().append(address);
        out.comma().append(group.get(amount)).comma().appendCsv(group.get(text)).endLine();
      }
    }
  }
}
