package org.deskfarm.format.text;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.deskfarm.format.schema.ColumnTypes;
import org.deskfarm.format.wire.Quoting;
import org.deskfarm.format.wire.TextOptions;

/** Spells the options for reading a file as they are typed on a command line. */
public final class OptionWords {
  private OptionWords() {}

  /** Ready to be pasted into a shell. Empty if there are none. */
  public static String of(TextOptions options) {
    return words(options).stream().map(OptionWords::quoted).collect(Collectors.joining(" "));
  }

  /** As a program's arguments. */
  public static List<String> words(TextOptions options) {
    List<String> words = new ArrayList<>();
    BiConsumer<String, String> add =
        (name, value) -> words.addAll(value.isEmpty() ? List.of() : List.of(name, value));
    add.accept("--encoding", options.getEncoding());
    add.accept("--skip-rows", number(options.getSkipRows()));
    add.accept("--delimiter", delimiter(options.getDelimiter()));
    add.accept("--quotes", quotes(options.getQuoting()));
    add.accept("--columns", ColumnNames.join(options.getColumnsList()));
    if (options.getHasHeader()) {
      words.add("--has-header");
    }
    if (options.getShortRows()) {
      words.add("--short-rows");
    }
    options.getSkipPrefixesList().forEach(prefix -> add.accept("--skip-prefix", prefix));
    options.getNullWordsList().forEach(word -> add.accept("--null", word));
    add.accept("--date-format", options.getDateFormat());
    add.accept("--date-columns", ColumnNames.join(options.getDateColumnsList()));
    add.accept("--first-year", number(options.getFirstYear()));
    add.accept("--decimal-mark", options.getDecimalMark());
    add.accept("--number-columns", ColumnNames.join(options.getNumberColumnsList()));
    add.accept("--types", ColumnTypes.spell(options.getTypesList()));
    add.accept("--index", ColumnNames.join(options.getIndexColumnsList()));
    add.accept("--allow", String.join(",", options.getAllowedList()));
    return words;
  }

  private static String number(int value) {
    return value == 0 ? "" : Integer.toString(value);
  }

  private static String delimiter(String character) {
    return switch (character) {
      case "", Delimiters.NONE -> "";
      case "\t" -> "tab";
      default ->
          Character.isISOControl(character.charAt(0))
              ? "\\x%02x".formatted((int) character.charAt(0))
              : character;
    };
  }

  private static String quotes(Quoting quoting) {
    return switch (quoting) {
      case DOUBLED -> "doubled";
      case BACKSLASH -> "backslash";
      case UNQUOTED -> "none";
      case UNDECLARED, UNRECOGNIZED -> "";
    };
  }

  private static String quoted(String word) {
    return word.matches("[\\w,./:-]+") ? word : "'" + word.replace("'", "'\\''") + "'";
  }
}
