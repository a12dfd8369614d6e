package org.deskfarm.engine.stream;

import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;
import org.deskfarm.engine.TaskContext;
import org.deskfarm.engine.TaskException;
import org.deskfarm.engine.input.infer.Inference;
import org.deskfarm.engine.input.scan.Readers;
import org.deskfarm.engine.output.PartWriter;
import org.deskfarm.engine.process.LogTail;
import org.deskfarm.engine.shipped.Inventory;
import org.deskfarm.engine.shuffle.BaseWriter;
import org.deskfarm.engine.shuffle.RecordCursor;
import org.deskfarm.engine.shuffle.RecordSink;
import org.deskfarm.engine.shuffle.ShuffleReader;
import org.deskfarm.engine.shuffle.ShuffleWriter;
import org.deskfarm.engine.stream.StreamingSettings.KeyValueSplit;
import org.deskfarm.format.text.Misfits;
import org.deskfarm.format.wire.Task;
import org.deskfarm.format.wire.TaskFailure.Blame;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.format.wire.Workload;

/** Runs one task of a Streaming job. */
public final class StreamingTasks {
  private final Workload workload;
  private final Task task;
  private final TaskContext context;
  private final StreamingSettings settings;
  private final ShuffledLines shuffled;
  private final Scripts scripts;
  private final Readers readers;
  private final Inventory shipped;

  /**
   * Runs a task whose files are in the folder of {@code shipped}.
   *
   * @throws TaskException if it fails
   */
  public static TaskOutput run(
      Workload workload, Inventory shipped, TaskContext context, LogTail log) throws IOException {
    StreamingTasks run = new StreamingTasks(workload, shipped, context, log);
    Task task = workload.getTask();
    TaskOutput.Builder output;
    if (task.hasMap() && task.getReducers() > 0) {
      output = run.mapIntoShuffle(run.portions());
    } else if (task.getReduce().getFolding()) {
      // A script's combiner may change keys, so its records are only merged.
      output = BaseWriter.write(run.shuffled.layout(), workload, context, null);
    } else {
      PartWriter part = new PartWriter(workload);
      output = task.hasMap() ? run.mapOnly(run.portions(), part) : run.reduce(part);
      output.addAllChunks(part.finish()).setLinesDigest(part.linesDigest());
      output = part.withMisfits(output.setWholeLines(part.wholeLines()));
      run.requireAggregateFits(output.getMisfits());
    }
    if (!output.hasSample()) {
      run.scripts.keeper.addTo(output);
    }
    return output.putAllCounters(context.counters()).build();
  }

  StreamingTasks(Workload workload, Inventory shipped, TaskContext context, LogTail log) {
    this.workload = workload;
    this.task = workload.getTask();
    this.context = context;
    try {
      settings = new StreamingSettings(task.getProgram());
    } catch (IllegalArgumentException e) {
      throw new TaskException(Blame.INPUT, String.valueOf(e.getMessage()), e);
    }
    this.shipped = shipped;
    readers = new Readers(task.getProgram(), new Inference());
    shuffled = new ShuffledLines(settings);
    scripts = new Scripts(workload, settings, shipped, context, log);
  }

  TaskOutput.Builder mapIntoShuffle(List<Portion> input) throws IOException {
    ShuffleWriter writer =
        settings.combiner.isEmpty()
            ? ShuffleWriter.plain(shuffled.layout(), workload, context)
            : ShuffleWriter.combining(shuffled.layout(), workload, context, this::combine);
    MapperInput mapper = mapper(input);
    LineSplitter.Receiver output = shuffled.fromMapper(writer.sink());
    long records = 0;
    try {
      records =
          writer.dropsRanges() || !task.getStateKey().isEmpty()
              ? mapper.mapEachSplit(scripts, output, writer.sink()::nextSplit)
              : mapper.map(scripts, output);
    } catch (TaskException e) {
      if (!writer.hasSampledEnough()) {
        throw e;
      }
    }
    return writer
        .finish(mapper.sampledBytes())
        .setInputRecords(records)
        .setInputTraits(readers.traits());
  }

  TaskOutput.Builder mapOnly(List<Portion> input, OutputStream out) throws IOException {
    LineWriter lines = new LineWriter(out, context);
    long records = mapper(input).map(scripts, asOutput(settings.mapOutput, lines));
    lines.flush();
    return TaskOutput.newBuilder()
        .setInputRecords(records)
        .setInputTraits(readers.traits())
        .setOutputRecords(lines.lines());
  }

  /**
   * No reducer runs on an empty partition. Hadoop discards what one prints there, and scripts rely
   * on it: many end by printing the last key, and would print "None".
   */
  TaskOutput.Builder reduce(OutputStream out) throws IOException {
    LineWriter lines = new LineWriter(out, context);
    try (ShuffleReader reader = new ShuffleReader(shuffled.layout(), workload, context)) {
      RecordCursor records = reader.open();
      if (settings.reducer.isEmpty() || reader.records() == 0) {
        shuffled.output(records).writeTo(lines);
      } else if (settings.reducer.equals(StreamingSettings.AGGREGATE)) {
        shuffled.aggregate(records, new Aggregate(false, asOutput(lines)));
      } else {
        scripts.run(
            "The reducer",
            settings.reducer,
            Map.of(),
            asInput(records),
            settings.reducerTolerance(),
            asOutput(settings.reduceOutput, lines));
      }
      lines.flush();
      return reader.report(TaskOutput.newBuilder().setOutputRecords(lines.lines()));
    }
  }

  /**
   * A script's rows may be short, for {@code --short-rows} to read. Those of aggregate never are.
   */
  private void requireAggregateFits(int misfits) {
    if (task.hasReduce()
        && settings.reducer.equals(StreamingSettings.AGGREGATE)
        && task.getOutputColumns() > 1
        && Misfits.ruleOutAll(misfits)) {
      throw new TaskException(
          Blame.INPUT,
          ("aggregate writes a key, a tab and a value, and that doesn't make the %d fields of"
                  + " --output-columns. If the key has commas between its fields, add -D"
                  + " mapreduce.output.textoutputformat.separator=,")
              .formatted(task.getOutputColumns()));
    }
  }

  private List<Portion> portions() throws IOException {
    return Portion.ofMap(workload, settings.linesPerMap, context);
  }

  private MapperInput mapper(List<Portion> input) throws IOException {
    return new MapperInput(task, settings, input, readers, shipped.folder(), context);
  }

  /** One process for all partitions. */
  private void combine(RecordCursor sorted, RecordSink combined) {
    try {
      if (settings.combiner.equals(StreamingSettings.AGGREGATE)) {
        shuffled.aggregate(sorted, new Aggregate(true, shuffled.pairsInto(combined)));
      } else {
        scripts.run(
            Scripts.COMBINER,
            settings.combiner,
            Map.of(),
            asInput(sorted),
            Tolerance.NONE,
            shuffled.fromCombiner(combined));
      }
    } catch (IOException e) {
      throw TaskException.of(e);
    }
  }

  private Scripts.Feed asInput(RecordCursor records) {
    return shuffled.lines(records, settings.reducerReadsValues, settings.reduceInputSeparator);
  }

  /** As in Hadoop, a line that is all key gains a separator, unless the output is to be plain. */
  private LineSplitter.Receiver asOutput(KeyValueSplit split, LineWriter out) {
    return (line, start, end) -> {
      int keyEnd = split.keyEnd(line, start, end);
      int valueStart = split.fields().after(keyEnd, end);
      out.write(line, start, keyEnd - start);
      if (split.hasValue() && !(settings.plainOutput && keyEnd == end)) {
        out.write(settings.outputSeparator);
        out.write(line, valueStart, end - valueStart);
      }
      out.endLine();
    };
  }

  private Aggregate.Pairs asOutput(LineWriter out) {
    return (key, value) -> {
      out.write(key);
      out.write(settings.outputSeparator);
      out.write(value);
      out.endLine();
    };
  }
}
