package org.deskfarm.cli.jobs;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import org.deskfarm.client.Jobs;
import org.deskfarm.engine.stream.CommandWords;
import org.deskfarm.engine.stream.StreamingSettings;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.Program;
import org.deskfarm.format.wire.RecordKind;
import org.deskfarm.format.wire.ShippedFile;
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
      "Commands are split into words, and never given to a shell."
    },
    customSynopsis = {
      "deskfarm stream --mapper CMD [--combiner CMD] [--reducer CMD]",
      "         [--files A,B] --input REMOTE --output REMOTE [OPTIONS]"
    })
public final class StreamCommand extends SubmitCommand implements Callable<Integer> {
  private static final int MANY_FILES = 1_000;
  private static final long SMALL_FILE_BYTES = 1_000_000;

  @Option(
      names = "--mapper",
      required = true,
      paramLabel = "CMD",
      description = "Reads input lines, and writes key<TAB>value lines.")
  private String mapper = "";

  @Option(names = "--combiner", paramLabel = "CMD", description = "Shrinks a map's sorted output.")
  private @Nullable String combiner;

  @Option(
      names = "--reducer",
      paramLabel = "CMD",
      description =
          "Reads lines sorted by key. Without one they are only sorted; NONE means maps only.")
  private @Nullable String reducer;

  @Option(
      names = "--files",
      split = ",",
      paramLabel = "FILE[#NAME]",
      description = "Local files to put in each task's working folder.")
  private List<String> files = new ArrayList<>();

  @Option(
      names = "--archives",
      split = ",",
      paramLabel = "FILE[#NAME]",
      description = "Local zip or tar files to unpack there, each into a folder.")
  private List<String> archives = new ArrayList<>();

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
  private long sample = 100_000;

  @Override
  public Integer call() throws IOException, InterruptedException {
    require(!inputs.isEmpty(), "--input is missing");
    SubmitJob.Builder draft = Jobs.newSubmit(mapper).addAllShipped(shipped());
    Map<String, String> settings = settings();
    draft
        .getProgramBuilder()
        .setStreaming(checked(this::commands))
        .setRecords(csv || csvColumns != null ? RecordKind.CSV_ROWS : RecordKind.LINES)
        .putAllParameters(settings);
    applyJobSettings(settings, draft);
    SubmitJob job = complete(draft);
    checked(() -> validated(job.getProgram()));
    if (local) {
      require(sample > 0, "--sample must be at least 1");
      return LocalTrial.run(terminal(), job, sample);
    }
    return submit(job);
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

  private static Program validated(Program program) {
    StreamingSettings.validate(program);
    return program;
  }

  private StreamingProgram commands() {
    var commands = StreamingProgram.newBuilder().addAllMapper(CommandWords.split(mapper));
    if (combiner != null) {
      commands.addAllCombiner(CommandWords.split(combiner));
    }
    if (reducer != null && !reducer.equals("NONE")) {
      commands.addAllReducer(CommandWords.split(reducer));
    }
    return commands.putAllEnvironment(assignments("--cmdenv", environment)).build();
  }

  /** Some options are short spellings of Hadoop's settings. */
  private Map<String, String> settings() {
    Map<String, String> settings = parameters();
    putGiven(settings, "stream.num.map.output.key.fields", keyFields);
    putGiven(settings, "num.key.fields.for.partition", partitionFields);
    putGiven(settings, "mapreduce.job.partitioner.class", partitioner);
    putGiven(
        settings,
        "mapreduce.job.inputformat.class",
        combineFiles ? "CombineTextInputFormat" : null);
    putGiven(settings, "stream.csv.columns", csvColumns);
    return settings;
  }

  private static void putGiven(Map<String, String> settings, String name, @Nullable Object value) {
    if (value != null) {
      settings.put(name, value.toString());
    }
  }

  /** And some of Hadoop's settings are other spellings of options, which win over them. */
  private void applyJobSettings(Map<String, String> settings, SubmitJob.Builder job) {
    settings.forEach(
        (name, value) -> {
          switch (name) {
            case "mapreduce.job.reduces", "mapred.reduce.tasks" ->
                job.setReducers(number(name, value));
            case "mapreduce.job.maps", "mapred.map.tasks" -> job.setMaps(number(name, value));
            case "mapreduce.job.name", "mapred.job.name" -> job.setName(value);
            case "mapreduce.task.timeout", "mapred.task.timeout" ->
                job.getProgramBuilder().setTimeoutMillis(number(name, value));
            case "mapreduce.input.fileinputformat.split.minsize", "mapred.min.split.size" ->
                job.setWholeFileBytes(bytes(name, value));
            default -> {}
          }
        });
    if ("NONE".equals(reducer)) {
      job.setReducers(0);
    }
  }

  private int number(String name, String value) {
    require(value.matches("\\d{1,9}"), name + " should be a whole number, not '" + value + "'");
    return Integer.parseInt(value);
  }

  /** Hadoop's users often give the largest number that there is. */
  private long bytes(String name, String value) {
    require(value.matches("\\d+"), name + " should be a number of bytes, not '" + value + "'");
    return new BigInteger(value).min(BigInteger.valueOf(Long.MAX_VALUE)).longValue();
  }

  private List<ShippedFile> shipped() throws IOException {
    List<ShippedFile> shipped = new ArrayList<>();
    for (String file : files) {
      shipped.add(shipped(file).build());
    }
    for (String archive : archives) {
      shipped.add(shipped(archive).setArchive(true).build());
    }
    Set<String> names = new HashSet<>();
    for (ShippedFile file : shipped) {
      require(
          names.add(file.getName()),
          "two shipped files are called " + file.getName() + "; rename one with FILE#NAME");
    }
    return shipped;
  }

  private static ShippedFile.Builder shipped(String argument) throws IOException {
    int mark = Files.exists(Path.of(argument)) ? -1 : argument.lastIndexOf('#');
    Path path = Path.of(mark < 0 ? argument : argument.substring(0, mark)).toAbsolutePath();
    if (!Files.readAttributes(path, BasicFileAttributes.class).isRegularFile()) {
      throw new IOException(path + " is not a file; to ship a folder, zip it and use --archives");
    }
    String name = mark < 0 ? String.valueOf(path.getFileName()) : argument.substring(mark + 1);
    return ShippedFile.newBuilder().setName(name).setPath(path.toString());
  }
}
