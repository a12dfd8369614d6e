package org.deskfarm.engine.input.scan;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import org.deskfarm.api.Text;
import org.deskfarm.engine.input.infer.HeaderCheck;
import org.deskfarm.engine.input.values.MissingValues;
import org.deskfarm.format.wire.TextOptions;

/**
 * The words that {@code --null} names. Every reader takes a field that is one for an empty field.
 */
public final class NullWords {
  private final byte[][] words;
  private final Text bare = new Text();

  NullWords(TextOptions options) {
    words =
        options.getNullWordsList().stream()
            .map(word -> word.getBytes(UTF_8))
            .toArray(byte[][]::new);
  }

  boolean areNone() {
    return words.length == 0;
  }

  boolean include(Text field) {
    RowReader.withoutSpaces(bare.wrap(field));
    for (byte[] word : words) {
      if (Arrays.equals(
          bare.bytes(), bare.offset(), bare.offset() + bare.length(), word, 0, word.length)) {
        return true;
      }
    }
    return false;
  }

  /**
   * The values as the checks of headers, notes and totals take them: with a word for nothing that
   * those know in place of each of these. A figure such as -999 still shows a column of figures.
   */
  public List<String> respell(List<String> values) {
    return areNone()
        ? values
        : values.stream()
            .map(
                value ->
                    include(Text.of(value)) && !HeaderCheck.isFigure(value)
                        ? MissingValues.USUAL
                        : value)
            .toList();
  }

  /** Empties the field if it is one of them. */
  Text apply(Text field) {
    return areNone() || !include(field) ? field : field.wrap(field.bytes(), field.offset(), 0);
  }
}
