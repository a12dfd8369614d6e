import org.deskfarm.api.Emitter;
import org.deskfarm.api.Line;
import org.deskfarm.api.LineJob;
import org.deskfarm.api.Output;

/** Copies its input, but writes each run of digits as a number, which may be stored unspelled. */
public final class Respell extends LineJob {
  @Override
  public void map(Line line, Emitter emitter) {
    Output out = emitter.output();
    String text = line.text().toString();
    for (int at = 0; at < text.length(); ) {
      int first = text.charAt(at) == '-' ? at + 1 : at;
      int end = first;
      while (end < text.length() && end - first < 18 && isDigit(text.charAt(end))) {
        end++;
      }
      long number = end == first ? 0 : Long.parseLong(text, at, end, 10);
      if (end == first || (number == 0 && first > at)) {
        out.append(text.charAt(at++));
      } else {
        out.appendPadded(number, text.charAt(first) == '0' ? end - first : 1);
        at = end;
      }
    }
    out.endLine();
  }

  private static boolean isDigit(char character) {
    return character >= '0' && character <= '9';
  }
}
