import org.deskfarm.api.Column;
import org.deskfarm.api.Combiner;
import org.deskfarm.api.CsvJob;
import org.deskfarm.api.DoubleField;
import org.deskfarm.api.Emitter;
import org.deskfarm.api.Group;
import org.deskfarm.api.LongField;
import org.deskfarm.api.Output;
import org.deskfarm.api.Row;
import org.deskfarm.api.TextField;
import org.deskfarm.api.Total;
import org.deskfarm.api.Tuple;

/** The count, the total and the largest of the orders of each city and product. */
public final class Statistics extends CsvJob implements Combiner {
  private static final Column CITY = Column.named("city");
  private static final Column PRODUCT = Column.named("product");
  private static final Column AMOUNT = Column.named("amount");

  private final TextField city = groupBy().textField();
  private final TextField product = groupBy().textField();
  private final LongField count = value().longField();
  private final DoubleField sum = value().doubleField();
  private final DoubleField largest = value().doubleField();

  @Override
  public void map(Row row, Emitter out) {
    // Whole cents, so that the sum doesn't depend on its order.
    double cents = Math.floor(row.getDouble(AMOUNT) * 100);
    out.set(city, row.getString(CITY)).set(product, row.getString(PRODUCT));
    out.set(count, 1).set(sum, cents).set(largest, cents).emit();
  }

  @Override
  public void combine(Total total, Tuple next) {
    total.set(count, total.get(count) + next.get(count));
    total.set(sum, total.get(sum) + next.get(sum));
    total.set(largest, Math.max(total.get(largest), next.get(largest)));
  }

  @Override
  public void reduce(Group group, Output out) {
    long orders = 0;
    double total = 0;
    double most = 0;
    while (group.next()) {
      orders += group.get(count);
      total += group.get(sum);
      most = Math.max(most, group.get(largest));
    }
    out.append(group.get(city)).comma().append(group.get(product)).comma().append(orders).comma();
    out.append((long) total).comma().append((long) most).endLine();
  }
}
