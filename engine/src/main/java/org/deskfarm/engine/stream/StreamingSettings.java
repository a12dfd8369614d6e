package org.deskfarm.engine.stream;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.util.List;
import java.util.regex.Pattern;
import org.deskfarm.format.text.ColumnNames;
import org.deskfarm.format.wire.Program;
import org.deskfarm.format.wire.RecordKind;
import org.deskfarm.format.wire.StreamingProgram;

/** A Streaming job's commands, and the Hadoop settings that it gave as parameters. */
public final class StreamingSettings {
  public static final String INDEPENDENT_KEYS = "stream.independent.keys";

  public static final String PLAIN_OUTPUT = "stream.output.plain";
  static final String CSV_COLUMNS = "stream.csv.columns";
  static final String CSV_RETURNS = "stream.csv.returns";
  static final String CSV_HEADERS_DIFFER = "stream.csv.headers.differ";

  static final String UNREAD_INPUT_FAILS = "stream.unread.input.is.failure";

  private static final Pattern IDENTITY =
      Pattern.compile("org\\.apache\\.hadoop\\..*\\.Identity(Mapper|Reducer)");

  private static final Pattern AGGREGATORS =
      Pattern.compile(
          "(?i)aggregate|org\\.apache\\.hadoop\\..*\\.ValueAggregator(Reducer|Combiner)");

  /** Stands for Hadoop's built-in reducer of that name. */
  static final List<String> AGGREGATE = List.of("aggregate");

  final HadoopSettings given;

  /** An empty command passes its lines on as they are. */
  final List<String> mapper;

  final List<String> combiner;
  final List<String> reducer;
  final MapperFormat mapInput;
  final KeyValueSplit mapOutput;

  /** The two forms that a combiner may write in. */
  final KeyValueSplit combinerAsFed;

  final KeyValueSplit combinerAsReducer;

  final KeyValueSplit reduceOutput;
  final boolean reducerReadsValues;
  final byte[] reduceInputSeparator;
  final byte[] outputSeparator;
  final LineFields keyFields;

  /** Empty for the whole key. */
  final List<KeyPart> partitionBy;

  /** Whether the partitioner is KeyFieldBasedPartitioner, which has its own hash of a whole key. */
  final boolean hashesCharacters;

  /** Empty for plain byte order. */
  final List<KeyPart> sortBy;

  /**
   * If a partition may be cut into ranges, the parts of a key that are sorted by first, and that no
   * cut divides. Empty if that is the whole key, or if there are no cuts.
   */
  final List<KeyPart> groupBy;

  /** Empty for all of them, in the file's order. */
  final List<String> csvColumns;

  /**
   * Gives a CR in a field a sign of its own, so that copied rows keep mixed line breaks. Off, since
   * a script that splits at the one sign would find the other in its words. Turn it on to copy rows
   * whose fields have several kinds. See journal/bugs/mixed_line_breaks_became_lf.md.
   */
  final boolean csvReturns;

  final boolean csvHeadersDiffer;

  /** Whether one mapper may read several files, and is then not told their names. */
  final boolean combinesFiles;

  /** If not 0, a mapper process gets so many lines. */
  final int linesPerMap;

  /** Whether a line that is all key goes to the output without a separator at its end. */
  final boolean plainOutput;

  final boolean badExitFails;
  final boolean unreadInputFails;

  /** A line's key is its first {@code keyFields} fields, or all of it if it has no more. */
  record KeyValueSplit(LineFields fields, int keyFields, boolean hasValue) {
    int keyEnd(byte[] line, int start, int end) {
      return hasValue ? fields.endOf(keyFields, line, start, end) : end;
    }
  }

  /**
   * Checks a Streaming program before it is submitted.
   *
   * @throws IllegalArgumentException with a message for the user
   */
  public static void validate(Program program) {
    var _ = HadoopSettings.checked(program.getParametersMap());
    var _ = new StreamingSettings(program);
    var _ = FileKeeper.matchers(program.getStreaming().getKeepFilesList());
  }

  StreamingSettings(Program program) {
    given = new HadoopSettings(program.getParametersMap());
    StreamingProgram commands = program.getStreaming();
    mapper = command(commands.getMapperList());
    reducer = command(commands.getReducerList());
    combiner =
        reducer.equals(AGGREGATE) && commands.getCombinerCount() == 0
            ? AGGREGATE
            : command(commands.getCombinerList());
    require(!mapper.equals(AGGREGATE), "aggregate is a reducer, not a mapper.");
    commands.getEnvironmentMap().forEach(StreamingSettings::checkVariable);
    ScriptEnvironment.assignments(given, true).forEach(StreamingSettings::checkVariable);
    ScriptEnvironment.assignments(given, false).forEach(StreamingSettings::checkVariable);
    mapInput = new MapperFormat(given);
    mapOutput = split("map");
    reduceOutput = split("reduce");
    reducerReadsValues = !given.is("stream.reduce.input", "keyonlytext");
    reduceInputSeparator = given.separator("stream.reduce.input.field.separator").getBytes(UTF_8);
    var fed = new LineFields(given.separator("stream.reduce.input.field.separator"));
    combinerAsFed = combinerForm(fed, reducerReadsValues, 1);
    combinerAsReducer =
        combinerForm(reduceOutput.fields(), reduceOutput.hasValue(), reduceOutput.keyFields());
    plainOutput = given.flag(PLAIN_OUTPUT, false);
    outputSeparator = given.separator(HadoopNames.OUTPUT_SEPARATOR).getBytes(UTF_8);
    keyFields = new LineFields(given.separator(HadoopNames.KEY_FIELD_SEPARATOR));
    int leadingFields = given.number("num.key.fields.for.partition", 0, 0);
    partitionBy =
        leadingFields > 0
            ? List.of(new KeyPart(1, 1, leadingFields, 0, false, false, null))
            : parts(HadoopNames.PARTITIONER_OPTIONS);
    hashesCharacters = given.is(HadoopNames.PARTITIONER, "KeyFieldBasedPartitioner");
    sortBy = parts(HadoopNames.COMPARATOR_OPTIONS);
    groupBy = given.flag(INDEPENDENT_KEYS, false) ? groupParts() : List.of();
    // Hadoop would ignore the options, which can't be what was meant.
    require(
        sortBy.isEmpty() || given.has(HadoopNames.COMPARATOR),
        "%s needs %s=KeyFieldBasedComparator."
            .formatted(HadoopNames.COMPARATOR_OPTIONS, HadoopNames.COMPARATOR));
    require(
        partitionBy.isEmpty() || !given.is(HadoopNames.PARTITIONER, "HashPartitioner"),
        "HashPartitioner takes the whole key. To name fields, use KeyFieldBasedPartitioner.");
    csvColumns =
        ColumnNames.split(given.text(CSV_COLUMNS, "")).stream()
            .filter(name -> !name.isEmpty())
            .toList();
    csvReturns = given.flag(CSV_RETURNS, false);
    csvHeadersDiffer = given.flag(CSV_HEADERS_DIFFER, false);
    boolean csv = program.getRecords() == RecordKind.CSV_ROWS;
    require(csv || csvColumns.isEmpty(), CSV_COLUMNS + " needs --csv.");
    require(
        !csv || mapInput.isPlain(),
        "--csv gives a mapper rows alone, and can't go with an input format that gives it keys.");
    combinesFiles = given.is(HadoopNames.INPUT_FORMAT, "CombineTextInputFormat");
    linesPerMap = SplitRule.linesPerMap(given);
    badExitFails = given.flag("stream.non.zero.exit.is.failure", true);
    unreadInputFails = given.flag(UNREAD_INPUT_FAILS, true);
  }

  /** How much input a mapper may leave unread. */
  Tolerance mapperTolerance() {
    return given.has(UNREAD_INPUT_FAILS) ? Tolerance.NONE : Tolerance.ONE_LINE;
  }

  /** How much input a reducer may leave unread. To stop early is the very purpose of head. */
  Tolerance reducerTolerance() {
    return !given.has(UNREAD_INPUT_FAILS) && new File(reducer.getFirst()).getName().equals("head")
        ? Tolerance.ANY
        : Tolerance.NONE;
  }

  private static List<String> command(List<String> words) {
    String program = words.isEmpty() ? "" : words.getFirst();
    if (IDENTITY.matcher(program).matches()) {
      return List.of();
    } else if (words.size() == 1 && AGGREGATORS.matcher(program).matches()) {
      return AGGREGATE;
    }
    require(
        !program.startsWith("org.apache.hadoop."),
        program + " is part of Hadoop: give a script instead.");
    return words;
  }

  private static void checkVariable(String name, String value) {
    require(
        !name.isEmpty() && !name.contains("=") && !(name + value).contains("\0"),
        "'" + name + "' can't be an environment variable.");
  }

  private KeyValueSplit split(String stage) {
    return new KeyValueSplit(
        new LineFields(given.separator("stream." + stage + ".output.field.separator")),
        given.number("stream.num." + stage + ".output.key.fields", 1, 1),
        !given.is("stream." + stage + ".output", "keyonlytext"));
  }

  /**
   * A combiner's key has no more fields than a mapper's, nor than were given for a reducer's: were
   * a value part of it, that value would choose the partition.
   *
   * @param otherwise the key's fields if the separator is not the mapper's
   */
  private KeyValueSplit combinerForm(LineFields fields, boolean hasValue, int otherwise) {
    int mapped = mapOutput.hasValue() ? mapOutput.keyFields() : 1;
    int count = fields.isLike(mapOutput.fields()) ? mapped : Math.min(mapped, otherwise);
    if (given.has("stream.num.reduce.output.key.fields") && fields.isLike(reduceOutput.fields())) {
      count = Math.min(count, reduceOutput.keyFields());
    }
    return new KeyValueSplit(fields, count, hasValue);
  }

  /** What the partitioner or the comparator takes for one key must reach one reducer process. */
  private List<KeyPart> groupParts() {
    if (partitionBy.isEmpty()) {
      return sortBy;
    }
    boolean bounded = mapOutput.hasValue() && keyFields.isLike(mapOutput.fields());
    List<KeyPart> parts =
        new KeyGroups(partitionBy, keyFields, bounded ? mapOutput.keyFields() : Integer.MAX_VALUE)
            .startOf(sortBy.isEmpty() ? List.of(KeyPart.WHOLE_KEY) : sortBy);
    require(
        !parts.isEmpty(),
        "--independent-keys needs the keys to be sorted first by a field that they are partitioned"
            + " by. Begin %s with such a field, or leave --independent-keys out."
                .formatted(HadoopNames.COMPARATOR_OPTIONS));
    return parts;
  }

  private List<KeyPart> parts(String name) {
    return KeyPart.parse(name, given.text(name, "").strip());
  }

  private static void require(boolean holds, String message) {
    if (!holds) {
      throw new IllegalArgumentException(message);
    }
  }
}
