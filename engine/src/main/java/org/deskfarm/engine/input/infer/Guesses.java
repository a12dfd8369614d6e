package org.deskfarm.engine.input.infer;

import org.deskfarm.api.BadRecordException;
import org.deskfarm.engine.input.scan.RowSplitter;
import org.deskfarm.format.table.Table;
import org.deskfarm.format.text.Delimiters;
import org.deskfarm.format.wire.Quoting;
import org.deskfarm.format.wire.TextOptions;
import org.jspecify.annotations.Nullable;

/** Refuses a row that has the right number of fields, but may have been split in the wrong way. */
final class Guesses {
  private final RowSplitter splitter;
  private final @Nullable String doubt;

  /** The tab that ends each of the first rows might have come before an empty second field. */
  private final boolean tabsMayDelimit;

  /** A job's lines fit both with CSV's quotes and with quotes as text. */
  private final boolean quotesMayBeText;

  Guesses(FirstRows first, RowSplitter splitter, TextOptions options) {
    this.splitter = splitter;
    doubt = first.doubt();
    tabsMayDelimit =
        first.trailingTabs()
            && first.dialect().delimiter() != '\t'
            && options.getColumnsCount() == 2
            && options.getDelimiter().isEmpty();
    quotesMayBeText =
        options.hasOutput()
            && options.getQuoting() == Quoting.UNDECLARED
            && (options.getDelimiter().equals("\t")
                || options.getDelimiter().equals(Delimiters.NONE));
  }

  boolean needWatching() {
    return doubt != null || tabsMayDelimit || quotesMayBeText;
  }

  boolean holdFor(Table table) {
    return doubt == null && !tabsMayDelimit && !(quotesMayBeText && table.mayHaveQuotes());
  }

  void requireOneDelimiter() {
    if (doubt != null) {
      throw new BadRecordException(doubt);
    }
  }

  void checkRow() {
    requireOneDelimiter();
    for (int field = 0; field < splitter.fields(); field++) {
      boolean quoted = splitter.quotes(field) > 0;
      if (tabsMayDelimit && !quoted && holdsAnyOf("\t", field)) {
        throw new BadRecordException(
            "the row has a value after a tab, though the file's first rows end with one; say what"
                + " is between its fields with --delimiter");
      } else if (quotesMayBeText && quoted && !isQuotedAsCsvMust(field)) {
        throw new BadRecordException(
            ("field %d is in quotes; give --quotes none if they are part of the value, or else"
                    + " --quotes doubled")
                .formatted(field + 1));
      }
    }
  }

  /** A single column is CSV, if its quotes are just those that CSV needs. */
  private boolean isQuotedAsCsvMust(int field) {
    return splitter.dialect.delimiter() != '\t'
        && (splitter.end(field) - splitter.start(field) == 2 || holdsAnyOf(",\"\r\n", field));
  }

  private boolean holdsAnyOf(String characters, int field) {
    int quotes = splitter.quotes(field);
    for (int at = splitter.start(field) + quotes; at < splitter.end(field) - quotes; at++) {
      if (characters.indexOf(splitter.window.bytes[at]) >= 0) {
        return true;
      }
    }
    return false;
  }
}
