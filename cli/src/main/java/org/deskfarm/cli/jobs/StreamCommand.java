package org.deskfarm.cli.jobs;

import static java.util.Objects.requireNonNullElse;

import java.io.File;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.deskfarm.cli.command.SplittingOptions;
import org.deskfarm.client.Jobs;
import org.deskfarm.engine.job.InvalidJobException;
import org.deskfarm.engine.stream.CommandWords;
import org.deskfarm.engine.stream.HadoopNames;
import org.deskfarm.engine.stream.HadoopSettings;
import org.deskfarm.engine.stream.SplitRule;
import org.deskfarm.engine.stream.StreamingSettings;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.Program;
import org.deskfarm.format.wire.RecordKind;
import org.deskfarm.format.wire.StreamingProgram;
import org.deskfarm.format.wire.SubmitJob;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code deskfarm stream}. */
@Command(
    name = "stream",
    description = {
      "Run scripts written for Hadoop Streaming, and wait for the commit.",
      "Commands are split into words, and never given to a shell. Hadoop's own spellings, such as"
          + " -file and -numReduceTasks, work too."
    },
    preprocessor = HadoopOptions.class,
    footer = SplittingOptions.ERRORS_HELP,
    customSynopsis = {
      "deskfarm stream --mapper CMD [--combiner CMD] [--reducer CMD]",
      "         [--files A,B] --input REMOTE --output REMOTE [OPTIONS]"
    })
public final class StreamCommand extends SubmitCommand implements Callable<Integer> {
  private static final String IDENTITY = "org.apache.hadoop.mapred.lib.IdentityMapper";
  private static final long USUAL_SAMPLE = 100_000;
  private static final int MANY_FILES = 1_000;
  private static final long SMALL_FILE_BYTES = 1_000_000;

  @Option(
      names = "--mapper",
      paramLabel = "CMD",
      description = "Reads input lines, and writes key<TAB>value lines.")
  private @Nullable String mapper;

  @Option(names = "--combiner", paramLabel = "CMD", description = "Shrinks a map's sorted output.")
  private @Nullable String combiner;

  @Option(
      names = "--reducer",
      paramLabel = "CMD",
      description =
          "Reads lines sorted by key. Without one they are only sorted. NONE means maps only, and"
              + " aggregate is Hadoop's built-in.")
  private @Nullable String reducer;

  @Option(
      names = "--archives",
      split = ",",
      paramLabel = "FILE[#NAME]",
      description = "Zip or tar files to unpack there, each into a folder.")
  private List<String> archives = new ArrayList<>();

  @Option(
      names = "--keep-files",
      paramLabel = "PATTERN",
      description =
          "Keep the files that a script leaves in its working folder under such a name, as"
              + " _files/TASK/NAME in the output. May be repeated.")
  private List<String> keepFiles = new ArrayList<>();

  @Option(
      names = "--cmdenv",
      paramLabel = "NAME=VALUE",
      description = "An environment variable for the commands. May be repeated.")
  private List<String> environment = new ArrayList<>();

  @Option(
      names = "--key-fields",
      paramLabel = "N",
      description = "The mapper's first N fields are the key, for sorting. Default: 1.")
  private @Nullable Integer keyFields;

  @Option(
      names = "--partition-fields",
      paramLabel = "N",
      description = "Only the key's first N fields choose the reducer.")
  private @Nullable Integer partitionFields;

  @Option(
      names = "--partitioner",
      paramLabel = "CLASS",
      description = "As in Hadoop: KeyFieldBasedPartitioner, with its -D options.")
  private @Nullable String partitioner;

  @Option(
      names = "--independent-keys",
      description =
          "The reducer keeps nothing from one key to the next, so many PCs may share a partition.")
  private boolean independentKeys;

  @Option(
      names = "--pure-map",
      description =
          "What the mapper writes for a line depends only on that line, its file's name, shipped"
              + " files and settings. Each floor may then map the input for itself.")
  private boolean pureMap;

  @Option(
      names = "--lines-per-map",
      paramLabel = "N",
      description = "Run a task for every N lines of input, as for a list of scenarios.")
  private @Nullable Integer linesPerMap;

  @Option(
      names = "--inputformat",
      paramLabel = "CLASS",
      description = "As in Hadoop: KeyValueTextInputFormat, NLineInputFormat and others.")
  private @Nullable String inputFormat;

  @Option(names = "--outputformat", hidden = true)
  private @Nullable String outputFormat;

  @Option(names = "--io", hidden = true)
  private @Nullable String lineFormat;

  @SuppressWarnings("UnusedVariable") // It only makes Hadoop's client log more.
  @Option(names = "--verbose", hidden = true)
  private boolean verbose;

  @Option(
      names = "--combine-files",
      description =
          "Let one mapper process read many files, whose names it is then not told. Far faster for"
              + " thousands of small files.")
  private boolean combineFiles;

  @Option(
      names = "--csv",
      description = "Give the mapper one whole CSV row a line, and no headers.")
  private boolean csv;

  @Option(
      names = "--csv-columns",
      paramLabel = "A,B",
      description = "As --csv, with these columns in this order.")
  private @Nullable String csvColumns;

  @Option(
      names = "--local",
      description =
          "Try the scripts on this PC, with no cluster: --input names local files, and the result"
              + " is printed.")
  private boolean local;

  @Option(
      names = "--sample",
      paramLabel = "N",
      description = "With --local: read this many records. Default: 100000.")
  private @Nullable Long sample;

  @Override
  public Integer call() throws IOException, InterruptedException, InvalidJobException {
    require(!inputs.isEmpty(), "--input is missing");
    require(
        mapper != null || String.valueOf(inputFormat).endsWith("KeyValueTextInputFormat"),
        "--mapper is missing");
    require(!local || keepFiles.isEmpty(), "--local prints the lines, and keeps no files");
    require(local || sample == null, "--sample needs --local");
    require(sample == null || sample > 0, "--sample must be at least 1");
    inputs = inputs.stream().flatMap(this::paths).toList();
    output = HadoopPaths.inStore(output);
    return shipAndSubmit();
  }

  @Override
  int submitWith(Shipping shipping) throws IOException, InterruptedException {
    SubmitJob job;
    try {
      job = job(shipping);
    } catch (IllegalArgumentException e) {
      throw usage(String.valueOf(e.getMessage()));
    }
    StreamingProgram commands = job.getProgram().getStreaming();
    if (job.hasReducers()
        && job.getReducers() == 0
        && commands.getReducerCount() + commands.getCombinerCount() > 0) {
      terminal().message("With 0 reducers only the mapper runs: no combiner, and no reducer.");
    }
    PlainShell.warnings(job).forEach(terminal()::message);
    return local
        ? LocalTrial.run(terminal(), job, requireNonNullElse(sample, USUAL_SAMPLE))
        : submit(job, shipping);
  }

  private Stream<String> paths(String list) {
    return local && new File(list).exists() ? Stream.of(list) : HadoopPaths.split(list).stream();
  }

  private SubmitJob job(Shipping shipping) throws IOException, InterruptedException {
    Map<String, String> parameters = settings();
    var settings = HadoopSettings.checked(parameters);
    for (String file : withCached(files, settings.text(HadoopNames.CACHE_FILES, ""))) {
      shipping.add(file, false);
    }
    for (String archive : withCached(archives, settings.text(HadoopNames.CACHE_ARCHIVES, ""))) {
      shipping.add(archive, true);
    }
    // Some of Hadoop's settings are other spellings of options, which win over them.
    SubmitJob.Builder draft =
        Jobs.newSubmit(settings.text(HadoopNames.JOB_NAME, requireNonNullElse(mapper, "stream")))
            .setReducers("NONE".equals(reducer) ? 0 : settings.number(HadoopNames.REDUCES, 1, 0))
            .setMaps(settings.number(HadoopNames.MAPS, 0, 0));
    Program.Builder program = draft.getProgramBuilder();
    program
        .setStreaming(commands(shipping))
        .setRecords(csv || csvColumns != null ? RecordKind.CSV_ROWS : RecordKind.LINES)
        .setTimeoutMillis(settings.number(HadoopNames.TIMEOUT, (int) program.getTimeoutMillis(), 0))
        .putAllParameters(parameters);
    SubmitJob.Builder job = complete(draft.addAllShipped(shipping.files())).toBuilder();
    if ("NONE".equals(reducer)) {
      job.setReducers(0);
    }
    StreamingSettings.validate(job.getProgram());
    SplitRule rule = SplitRule.of(settings, program.getRecords(), job.getMaps());
    return job.setWholeFileBytes(rule.wholeFileBytes())
        .setLargestSplitBytes(rule.largestSplitBytes())
        .setMapPerSplit(
            rule.largestSplitBytes() > 0
                || rule.linesPerMap() > 0
                || (!keepFiles.isEmpty() && !combineFiles))
        .setPureMap(pureMap)
        .setNoMapBackups(!settings.flag(HadoopNames.MAP_BACKUPS, true))
        .setNoReduceBackups(!settings.flag(HadoopNames.REDUCE_BACKUPS, true))
        .setIndependentKeys(settings.flag(StreamingSettings.INDEPENDENT_KEYS, false))
        .build();
  }

  /** The files that Hadoop's distributed cache is given are in HDFS. */
  private static List<String> withCached(List<String> named, String cached) {
    Stream<String> stored =
        Pattern.compile(",")
            .splitAsStream(cached)
            .filter(path -> !path.isEmpty())
            .map(path -> path.startsWith("file:") ? path : "store:" + path);
    return Stream.concat(named.stream(), stored).toList();
  }

  @Override
  boolean reducersWereChosen() {
    return super.reducersWereChosen() || new HadoopSettings(settings()).has(HadoopNames.REDUCES);
  }

  /** Sharing can't be the default: a script that skips each file's header would keep the rest. */
  @Override
  String advice(JobStatus job) {
    int count = job.getInputFiles();
    return combineFiles || count < MANY_FILES || job.getInputBytes() / count > SMALL_FILE_BYTES
        ? ""
        : "Each of its %,d files starts a mapper of its own. If the mapper needn't know where a file begins or what it is called, --combine-files is far faster."
            .formatted(count);
  }

  private StreamingProgram commands(Shipping shipping) throws IOException, InterruptedException {
    var commands = StreamingProgram.newBuilder();
    commands.addAllMapper(
        shipping.forTask(CommandWords.split(requireNonNullElse(mapper, IDENTITY))));
    if (combiner != null) {
      commands.addAllCombiner(shipping.forTask(CommandWords.split(combiner)));
    }
    if (reducer != null && !reducer.equals("NONE")) {
      commands.addAllReducer(shipping.forTask(CommandWords.split(reducer)));
    }
    return commands
        .addAllKeepFiles(keepFiles)
        .putAllEnvironment(assignments("--cmdenv", environment))
        .build();
  }

  /** Some options are short spellings of Hadoop's settings. */
  private Map<String, String> settings() {
    require(
        Stream.of(inputFormat != null, combineFiles, linesPerMap != null).filter(is -> is).count()
            < 2,
        "give only one of --inputformat, --combine-files and --lines-per-map");
    Map<String, String> settings = parameters();
    putGiven(settings, "stream.num.map.output.key.fields", keyFields);
    putGiven(settings, "num.key.fields.for.partition", partitionFields);
    putGiven(settings, HadoopNames.PARTITIONER, partitioner);
    putGiven(settings, HadoopNames.OUTPUT_FORMAT, outputFormat);
    putGiven(settings, HadoopNames.INPUT_FORMAT, inputFormat);
    putGiven(settings, HadoopNames.INPUT_FORMAT, combineFiles ? "CombineTextInputFormat" : null);
    putGiven(settings, HadoopNames.INPUT_FORMAT, linesPerMap != null ? "NLineInputFormat" : null);
    putGiven(settings, HadoopNames.LINES_PER_MAP, linesPerMap);
    putGiven(settings, "stream.csv.columns", csvColumns);
    if (namesOutputColumns()) {
      settings.putIfAbsent(StreamingSettings.PLAIN_OUTPUT, "true");
    }
    putGiven(settings, StreamingSettings.INDEPENDENT_KEYS, independentKeys ? "true" : null);
    for (String side : List.of("map.input", "map.output", "reduce.input", "reduce.output")) {
      putGiven(settings, "stream." + side, lineFormat);
    }
    // Hadoop hides each line's key from the mapper only under its default format.
    if (inputFormat != null && !inputFormat.matches("(.*\\.)?TextInputFormat")) {
      settings.putIfAbsent(HadoopNames.IGNORE_KEY, "false");
    }
    return settings;
  }

  private static void putGiven(Map<String, String> settings, String name, @Nullable Object value) {
    if (value != null) {
      settings.put(name, value.toString());
    }
  }
}
