package org.deskfarm.engine.input.infer;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.util.regex.Pattern;
import org.deskfarm.api.BadRecordException;
import org.deskfarm.engine.input.scan.Dialect;
import org.deskfarm.engine.input.scan.PlanMaker;
import org.deskfarm.engine.input.scan.ReadingPlan;
import org.deskfarm.engine.input.scan.RecordInput;
import org.deskfarm.engine.input.scan.RowReader;
import org.deskfarm.engine.input.scan.Source;
import org.deskfarm.format.wire.FileVerdict;
import org.deskfarm.format.wire.TextOptions;
import org.jspecify.annotations.Nullable;

/** Guesses a file's plan from its head and its verdict. journal/reading-plans.md has the design. */
public final class Inference implements PlanMaker {
  private static final Pattern PART = Pattern.compile("(?s).*/part-\\d{5}[^/]*");

  /** Reads one source alone, and takes its first row for the header unseen. */
  public static RowReader rows(Source source, TextOptions options) throws IOException {
    return new RowReader(source, options, new Inference());
  }

  @Override
  public ReadingPlan plan(Source source, byte[] head, TextOptions options, TextOptions withheld)
      throws IOException {
    FileVerdict stored = source.verdict();
    boolean oldPart = isOldPart(source);
    int settledDelimiter =
        stored != null && isSettled(source, stored, options) ? stored.getDelimiter() : 0;
    boolean settled = settledDelimiter != 0;
    FirstRows first =
        settled
            ? FirstRows.plain(settledDelimiter, options)
            : FirstRows.find(head, options, oldPart);
    Header header;
    try {
      header = settled ? Header.plain(head, first, options) : Header.read(head, first, options);
    } catch (BadRecordException e) {
      throw RecordInput.blame(source.path(), first.line(), e);
    }
    var found =
        new JudgedHead(
            source,
            options,
            first,
            header,
            verdict(source, header, first.dialect(), options),
            settled);
    TextOptions others = oldPart ? TextOptions.getDefaultInstance() : withheld;
    return new ReadingPlan(
        first.dialect(),
        first.trailingTabs(),
        header.names(),
        header.width(),
        header.padded(),
        header.line(),
        header.bodyLine(),
        others.getDecimalMark(),
        oldPart && !header.sample().isEmpty(),
        header::describe,
        splitter -> new FileChecks(found, splitter, others.getSkipPrefixesList()));
  }

  /** Whether the put has said all that the head could, to a reader with these options. */
  private static boolean isSettled(Source source, FileVerdict stored, TextOptions options) {
    return stored.getPlainHead()
        && options.equals(requireNonNullElse(source.reading(), TextOptions.getDefaultInstance()))
        && !HeaderCheck.isNamedAsOutput(source.path());
  }

  /** Whether it is a part of an output that has named columns, but no delimiter noted. */
  private static boolean isOldPart(Source source) {
    TextOptions own = source.reading();
    return own != null
        && own.getColumnsCount() > 0
        && own.equals(TextOptions.newBuilder().addAllColumns(own.getColumnsList()).build())
        && PART.matcher(source.path()).matches();
  }

  /**
   * The put's verdict, if it read the file so too. Otherwise the file is judged now, if it is all
   * at hand.
   */
  private static @Nullable FileVerdict verdict(
      Source source, Header header, Dialect dialect, TextOptions options) throws IOException {
    FileVerdict stored = source.verdict();
    if (stored == null || options.hasOutput()) {
      return stored;
    }
    String mark = options.getDecimalMark();
    if (source.isBeingJudged()
        || (stored.getDelimiter() == dialect.delimiter()
            && stored.getBodyLine() == header.bodyLine()
            && (mark.isEmpty()
                || !stored.hasDecimalComma()
                || stored.getDecimalComma() == mark.equals(",")))) {
      return stored;
    }
    Source whole = source.wholeFile();
    return source.judgedAs(whole == null ? null : TextJudge.verdict(whole, options)).verdict();
  }
}
