import org.deskfarm.api.Emitter;
import org.deskfarm.api.Group;
import org.deskfarm.api.IndependentKeys;
import org.deskfarm.api.Line;
import org.deskfarm.api.LineJob;
import org.deskfarm.api.LongField;
import org.deskfarm.api.Output;
import org.deskfarm.api.Text;
import org.deskfarm.api.TextField;

/** For each word, the numbers of the lines that have it, in order. */
public final class Index extends LineJob implements IndependentKeys {
  private final TextField word = groupBy().textField();
  private final LongField number = sortBy().longField();

  @Override
  public void map(Line line, Emitter out) {
    for (Text each : line.text().words()) {
      out.set(word, each).set(number, line.lineNumber()).emit();
    }
  }

  @Override
  public void reduce(Group group, Output out) {
    out.append(group.get(word));
    long last = 0;
    while (group.next()) {
      if (group.get(number) != last) {
        last = group.get(number);
        out.comma().append(last);
      }
    }
    out.endLine();
  }
}
