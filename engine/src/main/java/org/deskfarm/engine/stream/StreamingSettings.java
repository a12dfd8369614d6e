package org.deskfarm.engine.stream;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.deskfarm.format.wire.Program;
import org.deskfarm.format.wire.RecordKind;
import org.deskfarm.format.wire.StreamingProgram;

/** A Streaming job's commands, and the Hadoop settings that it gave as parameters. */
public final class StreamingSettings {
  static final String CSV_COLUMNS = "stream.csv.columns";
  static final String UNREAD_INPUT_FAILS = "stream.unread.input.is.failure";

  private static final Pattern IDENTITY =
      Pattern.compile("org\\.apache\\.hadoop\\..*\\.Identity(Mapper|Reducer)");

  /** An empty command passes its lines on as they are. */
  final List<String> mapper;

  final List<String> combiner;
  final List<String> reducer;
  final KeyValueSplit mapOutput;
  final KeyValueSplit reduceOutput;
  final byte[] reduceInputSeparator;
  final byte[] outputSeparator;
  final Fields keyFields;

  /** Empty for the whole key. */
  final List<KeyPart> partitionBy;

  /** Empty for plain byte order. */
  final List<KeyPart> sortBy;

  /** Empty for all of them, in the file's order. */
  final List<String> csvColumns;

  /** Whether one mapper may read several files, and is then not told their names. */
  final boolean combinesFiles;

  final boolean badExitFails;
  final boolean unreadInputFails;

  private final Map<String, String> settings;

  /** A line's key is its first {@code keyFields} fields, or all of it if it has no more. */
  record KeyValueSplit(Fields fields, int keyFields) {
    int keyEnd(byte[] line, int start, int end) {
      return fields.endOf(keyFields, line, start, end);
    }
  }

  /**
   * Checks a Streaming program before it is submitted.
   *
   * @throws IllegalArgumentException with a message for the user
   */
  public static void validate(Program program) {
    var _ = new StreamingSettings(program);
  }

  StreamingSettings(Program program) {
    settings = HadoopNames.checked(program.getParametersMap());
    StreamingProgram commands = program.getStreaming();
    mapper = command(commands.getMapperList());
    combiner = command(commands.getCombinerList());
    reducer = command(commands.getReducerList());
    commands.getEnvironmentMap().forEach(StreamingSettings::checkVariable);
    mapOutput = split("map");
    reduceOutput = split("reduce");
    reduceInputSeparator = text("stream.reduce.input.field.separator").getBytes(UTF_8);
    outputSeparator = text(HadoopNames.OUTPUT_SEPARATOR).getBytes(UTF_8);
    keyFields = fields(HadoopNames.KEY_FIELD_SEPARATOR);
    int leadingFields = number("num.key.fields.for.partition", 0, 0);
    partitionBy =
        leadingFields > 0
            ? List.of(new KeyPart(1, 1, leadingFields, 0, false, false))
            : parts(HadoopNames.PARTITIONER_OPTIONS);
    sortBy = parts(HadoopNames.COMPARATOR_OPTIONS);
    if (!sortBy.isEmpty() && !settings.containsKey(HadoopNames.COMPARATOR)) {
      // Hadoop would ignore the options, which can't be what was meant.
      throw new IllegalArgumentException(
          "%s needs %s=KeyFieldBasedComparator."
              .formatted(HadoopNames.COMPARATOR_OPTIONS, HadoopNames.COMPARATOR));
    }
    csvColumns =
        Pattern.compile(",")
            .splitAsStream(settings.getOrDefault(CSV_COLUMNS, ""))
            .map(String::strip)
            .filter(name -> !name.isEmpty())
            .toList();
    if (!csvColumns.isEmpty() && program.getRecords() != RecordKind.CSV_ROWS) {
      throw new IllegalArgumentException(CSV_COLUMNS + " needs --csv.");
    }
    combinesFiles =
        settings.getOrDefault(HadoopNames.INPUT_FORMAT, "").endsWith("CombineTextInputFormat");
    badExitFails = flag("stream.non.zero.exit.is.failure");
    unreadInputFails = badExitFails && flag(UNREAD_INPUT_FAILS);
  }

  private static List<String> command(List<String> words) {
    String program = words.isEmpty() ? "" : words.getFirst();
    if (IDENTITY.matcher(program).matches()) {
      return List.of();
    } else if (program.startsWith("org.apache.hadoop.") || words.equals(List.of("aggregate"))) {
      throw new IllegalArgumentException(program + " is part of Hadoop: give a script instead.");
    }
    return words;
  }

  private static void checkVariable(String name, String value) {
    if (name.isEmpty() || name.contains("=") || (name + value).contains("\0")) {
      throw new IllegalArgumentException("'" + name + "' can't be an environment variable.");
    }
  }

  private KeyValueSplit split(String stage) {
    return new KeyValueSplit(
        fields("stream." + stage + ".output.field.separator"),
        number("stream.num." + stage + ".output.key.fields", 1, 1));
  }

  private Fields fields(String name) {
    if (text(name).isEmpty()) {
      throw new IllegalArgumentException(name + " can't be empty.");
    }
    return new Fields(text(name));
  }

  /** A separator. A tab is hard to type, so \t stands for one. */
  private String text(String name) {
    String separator = settings.getOrDefault(name, "\t");
    if (separator.contains("\n") || separator.contains("\r")) {
      throw new IllegalArgumentException(name + " can't hold a line break.");
    }
    return separator.equals("\\t") ? "\t" : separator;
  }

  private List<KeyPart> parts(String name) {
    return KeyPart.parse(name, settings.getOrDefault(name, "").strip());
  }

  private int number(String name, int otherwise, int least) {
    String value = settings.getOrDefault(name, Integer.toString(otherwise)).strip();
    if (!value.matches("\\d{1,6}") || Integer.parseInt(value) < least) {
      throw new IllegalArgumentException(
          "%s should be a whole number from %d, not '%s'.".formatted(name, least, value));
    }
    return Integer.parseInt(value);
  }

  private boolean flag(String name) {
    String value = settings.getOrDefault(name, "true").strip();
    if (!value.equalsIgnoreCase("true") && !value.equalsIgnoreCase("false")) {
      throw new IllegalArgumentException(name + " should be true or false, not '" + value + "'.");
    }
    return Boolean.parseBoolean(value);
  }
}
