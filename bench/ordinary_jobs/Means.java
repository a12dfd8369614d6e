import java.util.Arrays;
import org.deskfarm.api.Column;
import org.deskfarm.api.Combiner;
import org.deskfarm.api.CsvJob;
import org.deskfarm.api.Emitter;
import org.deskfarm.api.Group;
import org.deskfarm.api.LongField;
import org.deskfarm.api.Output;
import org.deskfarm.api.Row;
import org.deskfarm.api.Total;
import org.deskfarm.api.Tuple;

/** One step of k-means. For each centre, it writes the count and the sums of the nearest points. */
public final class Means extends CsvJob implements Combiner {
  private static final Column[] AXES = {
    Column.named("x0"), Column.named("x1"), Column.named("x2"), Column.named("x3")
  };

  /** Sums are of whole millionths, so that they don't depend on their order. */
  private static final double SCALE = 1e6;

  private final LongField centre = groupBy().longField();
  private final LongField[] sums = new LongField[1 + AXES.length];
  private final double[] point = new double[AXES.length];
  private double[] centres = {};

  @Override
  public void setUp() {
    Arrays.setAll(sums, index -> value().longField());
    centres =
        Arrays.stream(parameter("centres").split(",")).mapToDouble(Double::parseDouble).toArray();
  }

  @Override
  public void map(Row row, Emitter out) {
    for (int axis = 0; axis < AXES.length; axis++) {
      point[axis] = row.getDouble(AXES[axis]);
    }
    int nearest = 0;
    double least = Double.MAX_VALUE;
    for (int each = 0; each < centres.length / AXES.length; each++) {
      double distance = 0;
      for (int axis = 0; axis < AXES.length; axis++) {
        double gap = point[axis] - centres[each * AXES.length + axis];
        distance += gap * gap;
      }
      if (distance < least) {
        least = distance;
        nearest = each;
      }
    }
    out.set(centre, nearest).set(sums[0], 1);
    for (int axis = 0; axis < AXES.length; axis++) {
      out.set(sums[1 + axis], (long) Math.floor(point[axis] * SCALE));
    }
    out.emit();
  }

  @Override
  public void combine(Total total, Tuple next) {
    for (LongField sum : sums) {
      total.set(sum, total.get(sum) + next.get(sum));
    }
  }

  @Override
  public void reduce(Group group, Output out) {
    long[] totals = new long[sums.length];
    while (group.next()) {
      for (int index = 0; index < sums.length; index++) {
        totals[index] += group.get(sums[index]);
      }
    }
    out.append(group.get(centre));
    for (long total : totals) {
      out.comma().append(total);
    }
    out.endLine();
  }
}
