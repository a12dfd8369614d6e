package org.deskfarm.engine.input.infer;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import org.deskfarm.api.BadRecordException;
import org.deskfarm.api.Text;
import org.deskfarm.engine.input.scan.RowSplitter;
import org.deskfarm.engine.input.scan.Window;
import org.deskfarm.format.table.Table;
import org.deskfarm.format.text.Allowance;
import org.deskfarm.format.wire.FileVerdict;
import org.deskfarm.format.wire.TextOptions;
import org.jspecify.annotations.Nullable;

/** Keeps totals from being read as records. */
interface TotalCheck {
  /** By the file's verdict, if it has one. */
  static TotalCheck of(
      @Nullable FileVerdict verdict,
      boolean beingJudged,
      Header header,
      RowSplitter splitter,
      TextOptions options) {
    if (!isNeeded(options)) {
      return new KnownTotals(FileVerdict.getDefaultInstance(), splitter);
    } else if (beingJudged) {
      return new ApparentTotals(header, splitter, options);
    }
    return verdict != null
        ? new KnownTotals(verdict, splitter)
        : new GuessedTotals(header, splitter, options);
  }

  /** Each line that a job wrote is a row. */
  static boolean isNeeded(TextOptions options) {
    return !options.hasOutput() && !Allowance.TOTALS.isIn(options);
  }

  /** Of the splitter's current row, which is data by every other test. */
  void checkRow();

  /** Whether the next rows can do without {@link #checkRow}, if {@link #skipTable} follows. */
  boolean canSkip(Table table);

  default void skipTable() {}

  /** Whether a row needs checking if this, from its first filled byte, is its first value. */
  default boolean mayBeLabel(Text value, int from) {
    return false;
  }

  /** Whether a row needs checking if its first field is empty. */
  default boolean mayLackLabel() {
    return false;
  }

  /** After the file's last row. */
  default void checkEnd() {}

  /** The lines of the totals that it let pass because the file is being judged, in any order. */
  default List<Long> noted() {
    return List.of();
  }

  /** Advises the row's text up to here, which must be enough to tell it from data. */
  static BadRecordException refusal(Window window, int prefixEnd) {
    var prefix = new String(window.bytes, window.start, prefixEnd - window.start, UTF_8);
    return new BadRecordException(
        "the row looks like a total of other rows; leave it out with --skip-prefix '%s'%s, or give --allow totals if it is data"
            .formatted(prefix, prefix.endsWith("\t") ? " (which ends with a tab)" : ""));
  }
}
