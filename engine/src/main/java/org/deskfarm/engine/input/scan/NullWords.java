package org.deskfarm.engine.input.scan;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import org.deskfarm.api.Text;
import org.deskfarm.engine.input.values.Padding;
import org.deskfarm.format.wire.TextOptions;

/**
 * The words that {@code --null} names. Every reader takes a field that is one for an empty field.
 */
public final class NullWords {
  private final byte[][] words;
  private final Text bare = new Text();

  public NullWords(TextOptions options) {
    words =
        options.getNullWordsList().stream()
            .map(word -> word.getBytes(UTF_8))
            .toArray(byte[][]::new);
  }

  public boolean areNone() {
    return words.length == 0;
  }

  public boolean include(Text field) {
    Padding.withoutSpaces(bare.wrap(field));
    for (byte[] word : words) {
      if (Arrays.equals(
          bare.bytes(), bare.offset(), bare.offset() + bare.length(), word, 0, word.length)) {
        return true;
      }
    }
    return false;
  }

  /** Empties the field if it is one of them. */
  Text apply(Text field) {
    return areNone() || !include(field) ? field : field.wrap(field.bytes(), field.offset(), 0);
  }
}
