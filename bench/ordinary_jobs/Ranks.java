import org.deskfarm.api.Emitter;
import org.deskfarm.api.Group;
import org.deskfarm.api.IndependentKeys;
import org.deskfarm.api.Line;
import org.deskfarm.api.LineJob;
import org.deskfarm.api.LongField;
import org.deskfarm.api.Output;
import org.deskfarm.api.TextField;

/** One step of PageRank, in whole numbers. A line has a page, its rank and its links, with tabs. */
public final class Ranks extends LineJob implements IndependentKeys {
  private static final long BASE = 150_000;

  private final LongField page = groupBy().longField();
  private final LongField share = value().longField();
  private final TextField links = value().textField();

  @Override
  public void map(Line line, Emitter out) {
    String[] fields = line.text().toString().split("\t");
    String[] targets = fields[2].split(" ");
    out.set(page, Long.parseLong(fields[0])).set(links, fields[2]).emit();
    long each = Long.parseLong(fields[1]) / targets.length;
    for (String target : targets) {
      out.set(page, Long.parseLong(target)).set(share, each).emit();
    }
  }

  @Override
  public void reduce(Group group, Output out) {
    long sum = 0;
    String own = "";
    while (group.next()) {
      sum += group.get(share);
      own = group.get(links).isEmpty() ? own : group.get(links).toString();
    }
    out.append(group.get(page)).tab().append(BASE + sum * 85 / 100).tab().append(own).endLine();
  }
}
