import org.deskfarm.api.Emitter;
import org.deskfarm.api.IndependentKeys;
import org.deskfarm.api.Line;
import org.deskfarm.api.LineJob;
import org.deskfarm.api.TextField;

/** Sorts lines. */
public final class Sort extends LineJob implements IndependentKeys {
  private final TextField text = groupBy().textField();

  @Override
  public void map(Line line, Emitter out) {
    out.set(text, line.text()).emit();
  }
}
