package org.deskfarm.engine.stream;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import org.deskfarm.api.Text;

/**
 * How a line of input is shown to a mapper. To Hadoop it is a key and a value: the line's offset
 * and its text, or under KeyValueTextInputFormat its first field and the rest.
 */
final class MapperFormat {
  private final boolean keyIsFirstField;
  private final boolean showsKey;
  private final boolean showsValue;
  private final LineFields fields;
  private final byte[] separator;

  MapperFormat(HadoopSettings settings) {
    keyIsFirstField = settings.is(HadoopNames.INPUT_FORMAT, "KeyValueTextInputFormat");
    showsValue = !settings.is("stream.map.input", "keyonlytext");
    showsKey = !settings.flag(HadoopNames.IGNORE_KEY, !keyIsFirstField) || !showsValue;
    fields = new LineFields(settings.separator(HadoopNames.INPUT_KEY_SEPARATOR));
    separator = settings.separator("stream.map.input.field.separator").getBytes(UTF_8);
    if (!keyIsFirstField && settings.has(HadoopNames.INPUT_KEY_SEPARATOR)) {
      throw new IllegalArgumentException(
          HadoopNames.INPUT_KEY_SEPARATOR + " needs -inputformat KeyValueTextInputFormat.");
    }
  }

  /** Whether a mapper gets each line as it is. */
  boolean isPlain() {
    return !keyIsFirstField && !showsKey;
  }

  void write(Text line, long offset, LineWriter out) throws IOException {
    int start = line.offset();
    int end = start + line.length();
    int keyEnd = keyIsFirstField ? fields.endOf(1, line.bytes(), start, end) : start;
    if (showsKey && keyIsFirstField) {
      out.write(line.bytes(), start, keyEnd - start);
    } else if (showsKey) {
      out.write(Long.toString(offset).getBytes(US_ASCII));
    }
    if (showsKey && showsValue) {
      out.write(separator);
    }
    if (showsValue) {
      int valueStart = keyIsFirstField ? fields.after(keyEnd, end) : start;
      out.write(line.bytes(), valueStart, end - valueStart);
    }
  }

  /** With its line end, which follows it in the reader's buffer. */
  static int savedLength(Text line) {
    byte[] bytes = line.bytes();
    int end = line.offset() + line.length();
    boolean crlf = end + 1 < bytes.length && bytes[end] == '\r' && bytes[end + 1] == '\n';
    return line.length() + (crlf ? 2 : 1);
  }
}
