package org.deskfarm.format.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.Quoting;
import org.deskfarm.format.wire.TextOptions;
import org.jspecify.annotations.Nullable;

/** Settles between a file's own options and those of the job, or the get, that reads it. */
public final class OptionsInForce {
  private OptionsInForce() {}

  /** All that an output has if it has no named columns, but line breaks in its fields. */
  public static TextOptions signsAlone(TextOptions own) {
    return TextOptions.newBuilder().setLineBreakSigns(own.getLineBreakSigns()).build();
  }

  /** Whether a file's own options hold any that a user could give. */
  public static boolean any(TextOptions own) {
    return !own.equals(signsAlone(own));
  }

  /**
   * A file whose own options tell how it was saved takes only those of the reader that settle what
   * it would otherwise refuse, or leave as written.
   */
  public static TextOptions of(@Nullable TextOptions own, TextOptions reader) {
    if (own == null) {
      return reader;
    } else if (!tellHowItWasSaved(own)) {
      return OptionMerge.of(reader, own);
    }
    TextOptions.Builder options = own.toBuilder().addAllAllowed(reader.getAllowedList());
    if (own.getDateFormat().isEmpty()) {
      options.setDateFormat(reader.getDateFormat());
    }
    if (own.getDateColumnsCount() == 0) {
      options.addAllDateColumns(reader.getDateColumnsList());
    }
    if (own.getNumberColumnsCount() == 0) {
      options.addAllNumberColumns(reader.getNumberColumnsList());
    }
    options
        .clearNullWords()
        .addAllNullWords(
            Stream.concat(reader.getNullWordsList().stream(), own.getNullWordsList().stream())
                .distinct()
                .toList());
    if (own.getFirstYear() == 0) {
      options.setFirstYear(reader.getFirstYear());
    }
    if (own.getEncoding().isEmpty() && reader.getEncoding().equals(TextOptionsCheck.BYTES)) {
      options.setEncoding(TextOptionsCheck.BYTES);
    }
    if (own.hasOutput()) {
      settleOutput(options, reader);
    }
    return options.build();
  }

  /**
   * The reader's decimal mark and prefixes that a file doesn't take, though it says nothing against
   * them. They may have been meant for it or not, so a reader refuses what they would change. No
   * put can settle that for a job's output, which is read as its job wrote it.
   */
  public static TextOptions withheld(@Nullable TextOptions own, TextOptions reader) {
    var withheld = TextOptions.newBuilder();
    if (own != null && !own.hasOutput() && tellHowItWasSaved(own)) {
      withheld.setDecimalMark(own.getDecimalMark().isEmpty() ? reader.getDecimalMark() : "");
      reader.getSkipPrefixesList().stream()
          .filter(prefix -> !own.getSkipPrefixesList().contains(prefix))
          .forEach(withheld::addSkipPrefixes);
    }
    return withheld.build();
  }

  /** Whether a query's options are for this file: a job wrote it, so no put could give it any. */
  public static boolean takesThoseOfQuery(@Nullable TextOptions own) {
    return own != null && own.hasOutput() && !own.getOutput().getFromQuery();
  }

  private static boolean tellHowItWasSaved(TextOptions own) {
    return any(
        own.toBuilder()
            .clearTypes()
            .clearIndexColumns()
            .clearAllowed()
            .clearHasHeader()
            .clearNullWords()
            .clearShortRows()
            .build());
  }

  /** The reader may choose among the ways that fit all the output's lines, or any if none does. */
  private static void settleOutput(TextOptions.Builder options, TextOptions reader) {
    String fitting = options.getOutput().getDelimiters();
    String asked = reader.getDelimiter();
    boolean several = options.getColumnsCount() > 1;
    if (several && !asked.isEmpty() && (fitting.isEmpty() || fitting.contains(asked))) {
      options.setDelimiter(asked);
    }
    if (several && !fitting.isEmpty() && !options.getDelimiter().equals("\t")) {
      options.setQuoting(Quoting.DOUBLED);
    } else if (options.getQuoting() == Quoting.UNDECLARED) {
      options.setQuoting(reader.getQuoting());
    }
    options.setShortRows(reader.getShortRows()).setHasHeader(reader.getHasHeader());
  }

  /**
   * A message for the user, if the reader has an option that would hold for none of the files, or a
   * delimiter that would overrule an output's own though it may be meant for other files.
   */
  public static @Nullable String unused(TextOptions reader, Iterator<Manifest> files) {
    Map<String, Predicate<TextOptions>> unused = holding(reader);
    unused.values().removeIf(holds -> holds.test(TextOptions.getDefaultInstance()));
    boolean anyText = false;
    boolean overrules = false;
    boolean needed = false;
    boolean delimits = !reader.getDelimiter().isEmpty();
    while ((delimits || !unused.isEmpty()) && files.hasNext()) {
      Manifest file = files.next();
      if (file.getSize() > 0) {
        TextOptions inForce = of(file.hasReading() ? file.getReading() : null, reader);
        unused.values().removeIf(holds -> holds.test(inForce));
        anyText = true;
        String own = file.getReading().getDelimiter();
        if (delimits && inForce.getDelimiter().equals(reader.getDelimiter())) {
          needed |= own.isEmpty();
          overrules |= !own.isEmpty() && !own.equals(reader.getDelimiter());
        }
      }
    }
    if (overrules && needed) {
      return "--delimiter may be meant for the other files alone, but would also split a job's"
          + " output otherwise than it was stored. Leave the option off, or give it to put for"
          + " those files";
    }
    if (unused.isEmpty() || !anyText) {
      return null;
    }
    String name = unused.keySet().iterator().next();
    String needs =
        switch (name) {
          case "--date-columns" -> reader.getDateFormat().isEmpty() ? "--date-format" : null;
          case "--number-columns" -> reader.getDecimalMark().isEmpty() ? "--decimal-mark" : null;
          default -> null;
        };
    return needs != null
        ? "%s would apply to no file: it needs a %s, and a file with no %1$s of its own"
            .formatted(name, needs)
        : name
            + " would apply to no file: each was stored with its own way of reading it. Leave the"
            + " option off, or give it to put";
  }

  /** By each option's name, whether a file is read as the reader's value of it says. */
  private static Map<String, Predicate<TextOptions>> holding(TextOptions asked) {
    Map<String, Predicate<TextOptions>> holds = new LinkedHashMap<>();
    holds.put(
        "--encoding",
        file ->
            TextOptionsCheck.charset(asked).equals(UTF_8)
                || TextOptionsCheck.charset(asked).equals(TextOptionsCheck.charset(file)));
    holds.put(
        "--skip-rows",
        file -> asked.getSkipRows() == 0 || asked.getSkipRows() == file.getSkipRows());
    holds.put("--delimiter", file -> agree(asked.getDelimiter(), file.getDelimiter()));
    holds.put(
        "--quotes",
        file ->
            asked.getQuoting() == Quoting.UNDECLARED || asked.getQuoting() == file.getQuoting());
    holds.put(
        "--columns",
        file ->
            asked.getColumnsCount() == 0 || asked.getColumnsList().equals(file.getColumnsList()));
    holds.put("--has-header", file -> !asked.getHasHeader() || file.getHasHeader());
    holds.put("--short-rows", file -> !asked.getShortRows() || file.getShortRows());
    holds.put(
        "--skip-prefix",
        file -> file.getSkipPrefixesList().containsAll(asked.getSkipPrefixesList()));
    holds.put("--null", file -> file.getNullWordsList().containsAll(asked.getNullWordsList()));
    holds.put("--decimal-mark", file -> agree(asked.getDecimalMark(), file.getDecimalMark()));
    holds.put("--date-format", file -> agree(asked.getDateFormat(), file.getDateFormat()));
    holds.put(
        "--first-year",
        file -> asked.getFirstYear() == 0 || asked.getFirstYear() == file.getFirstYear());
    holds.put(
        "--date-columns",
        file ->
            asked.getDateColumnsCount() == 0
                || (!file.getDateFormat().isEmpty()
                    && asked.getDateColumnsList().equals(file.getDateColumnsList())));
    holds.put(
        "--number-columns",
        file ->
            asked.getNumberColumnsCount() == 0
                || (!file.getDecimalMark().isEmpty()
                    && asked.getNumberColumnsList().equals(file.getNumberColumnsList())));
    return holds;
  }

  private static boolean agree(String asked, String inForce) {
    return asked.isEmpty() || asked.equals(inForce);
  }
}
