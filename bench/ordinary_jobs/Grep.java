import java.util.regex.Pattern;
import org.deskfarm.api.Emitter;
import org.deskfarm.api.Line;
import org.deskfarm.api.LineJob;

/** Writes the lines that match a regular expression. */
public final class Grep extends LineJob {
  private Pattern pattern = Pattern.compile("");

  @Override
  public void setUp() {
    pattern = Pattern.compile(parameter("pattern"));
  }

  @Override
  public void map(Line line, Emitter out) {
    if (pattern.matcher(line.text().toString()).find()) {
      out.output().append(line.text()).endLine();
    }
  }
}
