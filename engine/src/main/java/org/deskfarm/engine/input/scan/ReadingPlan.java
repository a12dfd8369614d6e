package org.deskfarm.engine.input.scan;

import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.deskfarm.format.declared.TableNames;
import org.deskfarm.format.wire.Quoting;

/**
 * All that a {@link RowReader} must know of a file before it reads any split of it.
 *
 * @param trailingTabs each line ends with a tab that is no delimiter
 * @param names the columns; empty if the file has no header
 * @param width the fields in a row. It exceeds the names if a delimiter ends every row
 * @param padded the spaces around values are layout
 * @param headerLine the line that is blamed for a missing column
 * @param bodyLine the lines before it are skipped
 * @param withheldMark the job's decimal mark, if the file doesn't take it
 * @param sharesGuess the delimiter is a guess that the other parts of an output must agree with
 * @param description tells the user where the names came from
 * @param checks makes one reader's checks, which know the rows to leave out and to refuse
 */
public record ReadingPlan(
    Dialect dialect,
    boolean trailingTabs,
    List<String> names,
    int width,
    boolean padded,
    long headerLine,
    long bodyLine,
    String withheldMark,
    boolean sharesGuess,
    Supplier<String> description,
    Function<RowSplitter, RowChecks> checks) {

  /** Every row is a record of these columns, whatever it looks like. */
  public static ReadingPlan declared(List<String> names, Dialect dialect) {
    return declared(names, dialect, names.size());
  }

  /** Of a declared table, whose rows each end with a hidden column. */
  static ReadingPlan ofPart(List<String> names, boolean showsSource) {
    return declared(
        showsSource ? Stream.concat(names.stream(), Stream.of(TableNames.SOURCE)).toList() : names,
        new Dialect((byte) ',', Quoting.DOUBLED),
        names.size() + 1);
  }

  private static ReadingPlan declared(List<String> names, Dialect dialect, int width) {
    return new ReadingPlan(
        dialect,
        false,
        names,
        width,
        false,
        1,
        1,
        "",
        false,
        () -> Places.describeDeclared(names),
        _ -> RowChecks.NONE);
  }
}
