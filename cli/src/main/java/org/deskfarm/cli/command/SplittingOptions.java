package org.deskfarm.cli.command;

import java.util.ArrayList;
import java.util.List;
import org.deskfarm.format.text.TextOptionsCheck;
import org.deskfarm.format.wire.Program;
import org.deskfarm.format.wire.Quoting;
import org.deskfarm.format.wire.TextOptions;
import picocli.CommandLine.Option;

/** The options that say what a file's rows and fields are. Even a job's output may need them. */
public final class SplittingOptions {
  /** What {@code --allow} may say of a job's programs, rather than of its input. */
  public static final String ERRORS = "errors";

  /** For the help of the commands that run a job. The others refuse {@link #ERRORS}. */
  public static final String ERRORS_HELP =
      "--allow errors takes a task's output though a program in it had an error.";

  @Option(
      names = "--delimiter",
      paramLabel = "C",
      description = "Between CSV fields, such as ; or tab. Default: as in the header.")
  private String delimiter = "";

  @Option(
      names = "--quotes",
      paramLabel = "RULE",
      description = "How a quote is written in a field: doubled, backslash, or none for as it is.")
  private String quotes = "";

  @Option(names = "--has-header", description = "The first row is a header, however it looks.")
  private boolean hasHeader;

  @Option(names = "--short-rows", description = "Rows may leave off empty fields at their end.")
  private boolean shortRows;

  @Option(
      names = "--allow",
      paramLabel = "WHAT",
      split = ",",
      description =
          "Read what would be refused as ambiguous: totals, lookalikes, trailing, blanks, breaks or"
              + " utf8.")
  private List<String> allowed = new ArrayList<>();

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
    return apply(unchecked(), program);
  }

  static Program.Builder apply(TextOptions.Builder options, Program.Builder program) {
    List<String> ofInput = new ArrayList<>(options.getAllowedList());
    program.setAllowErrors(ofInput.removeIf(ERRORS::equals));
    return program.setText(
        TextOptionsCheck.checked(options.clearAllowed().addAllAllowed(ofInput).build()));
  }

  TextOptions.Builder unchecked() {
    return TextOptions.newBuilder()
        .setDelimiter(delimiter)
        .setQuoting(quoting())
        .setHasHeader(hasHeader)
        .setShortRows(shortRows)
        .addAllAllowed(allowed);
  }

  private Quoting quoting() {
    return switch (quotes) {
      case "" -> Quoting.UNDECLARED;
      case "doubled" -> Quoting.DOUBLED;
      case "backslash" -> Quoting.BACKSLASH;
      case "none" -> Quoting.UNQUOTED;
      default -> throw new IllegalArgumentException("--quotes must be doubled, backslash or none.");
    };
  }
}
