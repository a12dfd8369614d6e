package org.deskfarm.engine.stream;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.deskfarm.engine.TaskContext;
import org.deskfarm.engine.TaskException;
import org.deskfarm.engine.input.scan.Source;
import org.deskfarm.engine.job.LocalWorkloads;
import org.deskfarm.engine.process.Folders;
import org.deskfarm.engine.process.LogTail;
import org.deskfarm.engine.process.Platform;
import org.deskfarm.engine.process.ProcessTree;
import org.deskfarm.engine.shipped.Inventory;
import org.deskfarm.engine.shipped.ShippedFiles;
import org.deskfarm.format.text.ChunkCutter;
import org.deskfarm.format.text.Cut;
import org.deskfarm.format.text.InputAgreement;
import org.deskfarm.format.wire.MapOutput;
import org.deskfarm.format.wire.Program;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.format.wire.TaskFailure.Blame;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.format.wire.TaskResult;
import org.deskfarm.format.wire.Workload;

/**
 * Tries a Streaming job on local files, with no cluster, through the code that peers run. It cuts
 * the files that a cluster would cut, and partitions alike, so that a trial shows a script's
 * faults.
 */
public final class LocalStreaming {
  /** What a cluster aims for, where the job leaves the choice to it. */
  private static final long SPLIT_BYTES = 4_000_000;

  private static final long REDUCER_BYTES = 16_000_000;

  /** More would show nothing new, and each costs a process. */
  private static final int MOST_CHOSEN = 8;

  private final SubmitJob job;
  private final Program program;
  private final Inventory installed;
  private final LocalWorkloads workloads;
  private final TaskContext context;
  private final LogTail log;

  /**
   * Runs the job's tasks one after another, and writes its parts in order.
   *
   * @param job its shipped files' {@code path} names a local file
   * @param sampleRecords how many records to read in all, shared among the files
   * @return the counts and counters, or the failure; and the end of the scripts' standard error
   */
  public static TaskResult run(
      SubmitJob job, List<Path> inputs, long sampleRecords, OutputStream out)
      throws IOException, InterruptedException {
    List<Source> sources = new ArrayList<>();
    for (Path input : inputs) {
      sources.add(Source.ofFile(input));
    }
    TaskResult.Builder result = TaskResult.newBuilder();
    LogTail log = new LogTail();
    Path folder = Files.createTempDirectory("deskfarm-local-");
    // Ctrl-C doesn't reach the scripts, which are in sessions of their own.
    Thread ending = new Thread(ProcessTree::killDescendants);
    Runtime.getRuntime().addShutdownHook(ending);
    try {
      LocalStreaming local = new LocalStreaming(job, folder, log);
      ShippedFiles.installLocal(job.getShippedList(), local.installed.folder());
      result.setOutput(local.runJob(sources, sampleRecords, out));
    } catch (TaskException e) {
      if (e.getCause() instanceof InterruptedException interruption) {
        throw interruption;
      }
      result.setFailure(e.failure());
    } finally {
      Folders.delete(folder);
      Platform.CURRENT.freeSharedMemory();
      forget(ending);
    }
    return result.setLog(log.text()).build();
  }

  private static void forget(Thread hook) {
    try {
      Runtime.getRuntime().removeShutdownHook(hook);
    } catch (IllegalStateException alreadyRunning) {
      // The process is ending.
    }
  }

  private LocalStreaming(SubmitJob job, Path folder, LogTail log) throws IOException {
    this.job = job;
    this.log = log;
    program = job.getProgram();
    installed = new Inventory(Files.createDirectory(folder.resolve("shipped")));
    workloads = new LocalWorkloads(folder);
    context =
        new TaskContext(Math.min(program.getMemoryBytes(), Runtime.getRuntime().maxMemory()) / 2);
  }

  private TaskOutput runJob(List<Source> sources, long sampleRecords, OutputStream out)
      throws IOException {
    long bytes = sources.stream().mapToLong(Source::size).sum();
    int reducers =
        job.hasReducers() ? job.getReducers() : Math.clamp(bytes / REDUCER_BYTES, 1, MOST_CHOSEN);
    List<List<Portion>> maps = maps(sources, bytes, sampleRecords);
    List<MapOutput> shuffled = new ArrayList<>();
    long read = 0;
    var agreement = new InputAgreement(program.getRecords());
    long written = 0;
    for (int index = 0; index < maps.size(); index++) {
      int number = index;
      List<Portion> input = maps.get(index).stream().map(part -> part.numbered(number)).toList();
      StreamingTasks map = tasks(workloads.generator(program, reducers, index, maps.size()));
      TaskOutput.Builder output =
          reducers == 0 ? map.mapOnly(input, out) : map.mapIntoShuffle(input);
      read += output.getInputRecords();
      String disagreement = agreement.add(output.getInputTraits());
      if (disagreement != null) {
        throw new TaskException(Blame.INPUT, disagreement);
      }
      written += reducers == 0 ? output.getOutputRecords() : 0;
      shuffled.addAll(output.getRunsList());
    }
    for (int partition = 0; partition < reducers; partition++) {
      Workload reduce = workloads.reduce(program, reducers, partition, shuffled);
      written += tasks(reduce).reduce(out).getOutputRecords();
    }
    return TaskOutput.newBuilder()
        .setInputRecords(read)
        .setOutputRecords(written)
        .putAllCounters(context.counters())
        .build();
  }

  /** A map for each portion of each file's sample. Files that may share a process share a map. */
  private List<List<Portion>> maps(List<Source> sources, long inputBytes, long sampleRecords)
      throws IOException {
    var settings = new StreamingSettings(program);
    SplitRule rule = SplitRule.of(settings.given, program.getRecords(), job.getMaps());
    long sample = recordsOfEach(sources, sampleRecords);
    List<List<Portion>> maps = new ArrayList<>();
    List<Portion> combined = new ArrayList<>();
    for (Source source : sources) {
      List<Portion> portions = cut(source, rule, sample, splits(source, rule, inputBytes));
      if (settings.combinesFiles && portions.size() == 1) {
        combined.addAll(portions);
      } else {
        portions.forEach(portion -> maps.add(List.of(portion)));
      }
    }
    if (!combined.isEmpty()) {
      maps.add(combined);
    }
    return maps;
  }

  /** What a short file leaves of its share of the sample goes to the longer ones. */
  private long recordsOfEach(List<Source> sources, long sampleRecords) throws IOException {
    List<Source> longer = sources;
    long left = sampleRecords;
    while (longer.size() > 1) {
      long share = Math.ceilDiv(left, longer.size());
      List<Source> stillLonger = new ArrayList<>();
      for (Source source : longer) {
        long records = Portion.count(source, program, share, context);
        if (records < share) {
          left -= records;
        } else {
          stillLonger.add(source);
        }
      }
      if (stillLonger.isEmpty() || stillLonger.size() == longer.size()) {
        return share;
      }
      longer = stillLonger;
    }
    return left;
  }

  private List<Portion> cut(Source source, SplitRule rule, long sample, long splits)
      throws IOException {
    if (rule.linesPerMap() > 0) {
      return Portion.cut(source, program, rule.linesPerMap(), 0, sample, context);
    }
    if (splits == 1) {
      return List.of(new Portion(source, 0, sample, 0, source.size(), 0));
    }
    long records = Portion.count(source, program, sample, context);
    return Portion.cut(source, program, Math.ceilDiv(records, splits), 0, records, context);
  }

  private long splits(Source source, SplitRule rule, long inputBytes) throws IOException {
    if (source.size() <= rule.wholeFileBytes() || isIndivisible(Path.of(source.path()))) {
      return 1;
    } else if (rule.largestSplitBytes() > 0) {
      return Math.ceilDiv(source.size(), rule.largestSplitBytes());
    } else if (job.getMaps() > 0) {
      return Math.max(1, Math.round((double) source.size() * job.getMaps() / inputBytes));
    }
    return Math.clamp(Math.round((double) source.size() / SPLIT_BYTES), 1, MOST_CHOSEN);
  }

  /** As a put would judge it, from the file's first bytes. */
  private static boolean isIndivisible(Path file) throws IOException {
    var cutter = new ChunkCutter(1 << 16, Cut::release);
    try (cutter;
        InputStream in = Files.newInputStream(file)) {
      cutter.readFrom(new ByteArrayInputStream(in.readNBytes(1 << 16)));
    }
    return cutter.indivisible();
  }

  private StreamingTasks tasks(Workload workload) {
    Workload.Builder own = workload.toBuilder();
    own.getTaskBuilder().setUser(System.getProperty("user.name"));
    return new StreamingTasks(own.build(), installed, context, log);
  }
}
