import org.deskfarm.api.Combiner;
import org.deskfarm.api.Emitter;
import org.deskfarm.api.Group;
import org.deskfarm.api.IndependentKeys;
import org.deskfarm.api.Line;
import org.deskfarm.api.LineJob;
import org.deskfarm.api.LongField;
import org.deskfarm.api.Output;
import org.deskfarm.api.Text;
import org.deskfarm.api.TextField;
import org.deskfarm.api.Total;
import org.deskfarm.api.Tuple;

/** Counts each word. */
public final class Words extends LineJob implements Combiner, IndependentKeys {
  private final TextField word = groupBy().textField();
  private final LongField count = value().longField();

  @Override
  public void map(Line line, Emitter out) {
    for (Text each : line.text().words()) {
      out.set(word, each).set(count, 1).emit();
    }
  }

  @Override
  public void combine(Total total, Tuple next) {
    total.set(count, total.get(count) + next.get(count));
  }

  @Override
  public void reduce(Group group, Output out) {
    long sum = 0;
    while (group.next()) {
      sum += group.get(count);
    }
    out.append(group.get(word)).tab().append(sum).endLine();
  }
}
