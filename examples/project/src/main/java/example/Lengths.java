package example;

import org.deskfarm.api.Emitter;
import org.deskfarm.api.Group;
import org.deskfarm.api.Line;
import org.deskfarm.api.LineJob;
import org.deskfarm.api.LongField;
import org.deskfarm.api.Output;

/** Writes the length of each line. */
public final class Lengths extends LineJob {
  private final LongField length = groupBy().longField();

  @Override
  public void map(Line line, Emitter out) {
    out.set(length, line.text().toString().length()).emit();
  }

  @Override
  public void reduce(Group group, Output out) {
    while (group.next()) {
      out.append(group.get(length)).endLine();
    }
  }
}
