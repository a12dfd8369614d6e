package org.deskfarm.cli.command;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.deskfarm.format.text.ColumnNames;
import org.deskfarm.format.text.TextOptionsCheck;
import org.deskfarm.format.wire.Program;
import org.deskfarm.format.wire.TextOptions;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The options that say how to read a file, for every command that takes them. */
public final class ReadingOptions {
  /** The only ones that mean something for lines. */
  private static final List<String> FOR_LINES = List.of("--encoding", "--skip-rows", "--allow");

  @Spec private @Nullable CommandSpec own;

  @Spec(Spec.Target.MIXEE)
  private @Nullable CommandSpec command;

  @Option(
      names = "--encoding",
      paramLabel = "NAME",
      description = "Such as windows-1252; bytes means none. Default: UTF-8.")
  private String encoding = "";

  @Option(
      names = "--skip-rows",
      paramLabel = "N",
      description = "Leave out this many title rows at the top of each file.")
  private int skipRows;

  @Mixin private SplittingOptions splitting = new SplittingOptions();

  @Option(
      names = "--columns",
      paramLabel = "A,B",
      description = "The files have no header, and these are their columns.")
  private @Nullable String columns;

  @Option(
      names = "--skip-prefix",
      paramLabel = "TEXT",
      description = "Leave out rows that start so, such as totals or comments. May be repeated.")
  private List<String> skipPrefixes = new ArrayList<>();

  @Option(names = "--date-format", paramLabel = "PATTERN", description = "Such as dd/MM/yyyy.")
  private String dateFormat = "";

  @Option(
      names = "--first-year",
      paramLabel = "YEAR",
      description = "The earliest that a two-digit year can be.")
  private int firstYear;

  @Option(
      names = "--decimal-mark",
      paramLabel = "C",
      description = "A point or a comma; the other then groups thousands.")
  private String decimalMark = "";

  @Option(
      names = "--null",
      paramLabel = "TEXT",
      description = "What marks a missing value, such as NA or NULL. May be repeated.")
  private List<String> nullWords = new ArrayList<>();

  @Option(
      names = "--date-columns",
      paramLabel = "A,B",
      description = "Only these columns have dates in the --date-format.")
  private @Nullable String dateColumns;

  @Option(
      names = "--number-columns",
      paramLabel = "A,B",
      description = "Only these columns have amounts with the --decimal-mark.")
  private @Nullable String numberColumns;

  /** The names of the options that were given. */
  public List<String> given() {
    var parsed = Objects.requireNonNull(command).commandLine().getParseResult();
    return Objects.requireNonNull(own).options().stream()
        .map(OptionSpec::longestName)
        .filter(parsed::hasMatchedOption)
        .toList();
  }

  /** Those that were given, and mean nothing unless the files are read as CSV. */
  public List<String> givenForCsv() {
    return given().stream().filter(name -> !FOR_LINES.contains(name)).toList();
  }

  /**
   * The options as readers expect them.
   *
   * @throws IllegalArgumentException with a message for the user
   */
  public TextOptions checked() {
    return TextOptionsCheck.checked(unchecked().build());
  }

  /** Gives a job these options. Throws as {@link #checked} does. */
  public Program.Builder applyTo(Program.Builder program) {
    return SplittingOptions.apply(unchecked(), program);
  }

  private TextOptions.Builder unchecked() {
    return splitting
        .unchecked()
        .setEncoding(encoding)
        .setSkipRows(skipRows)
        .addAllColumns(listed("--columns", columns))
        .addAllSkipPrefixes(skipPrefixes)
        .setDateFormat(dateFormat)
        .addAllDateColumns(listed("--date-columns", dateColumns))
        .addAllNumberColumns(listed("--number-columns", numberColumns))
        .setFirstYear(firstYear)
        .setDecimalMark(decimalMark)
        .addAllNullWords(nullWords);
  }

  private static List<String> listed(String option, @Nullable String names) {
    return names == null ? List.of() : ColumnNames.listed(option, names);
  }
}
