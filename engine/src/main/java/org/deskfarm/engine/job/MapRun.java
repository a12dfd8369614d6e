package org.deskfarm.engine.job;

import java.io.IOException;
import java.util.List;
import org.deskfarm.api.Combiner;
import org.deskfarm.api.CsvJob;
import org.deskfarm.api.Emitter;
import org.deskfarm.api.GeneratorJob;
import org.deskfarm.api.LineJob;
import org.deskfarm.api.Row;
import org.deskfarm.engine.TaskContext;
import org.deskfarm.engine.TaskException;
import org.deskfarm.engine.input.LineReader;
import org.deskfarm.engine.input.RecordReader;
import org.deskfarm.engine.input.RowReader;
import org.deskfarm.engine.input.Source;
import org.deskfarm.engine.input.TableRows;
import org.deskfarm.engine.shuffle.ShuffleWriter;
import org.deskfarm.format.wire.MapTask;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.format.wire.TextOptions;
import org.deskfarm.format.wire.Workload;

/** Feeds a map's input to a job, and sends what it emits to the shuffle or to the job's output. */
final class MapRun {
  private static final int RECORDS_PER_REPORT = 256;

  private final LoadedJob loaded;
  private final Workload workload;
  private final TaskContext context;
  private final TextOptions options;
  private long inputRecords;
  private int sourceCount;
  private int sourcesDone;

  MapRun(LoadedJob loaded, Workload workload, TaskContext context) {
    this.loaded = loaded;
    this.workload = workload;
    this.context = context;
    options = workload.getTask().getProgram().getText();
  }

  TaskOutput.Builder run() {
    TaskOutput.Builder result = workload.getTask().getReducers() == 0 ? toOutput() : toShuffle();
    return result.setInputRecords(inputRecords);
  }

  private TaskOutput.Builder toOutput() {
    PartOutput out = new PartOutput(workload, context);
    mapAll(new LineEmitter(loaded.schema, out, context));
    return out.finish();
  }

  private TaskOutput.Builder toShuffle() {
    try (ShuffleWriter shuffle =
        loaded.job instanceof Combiner combiner
            ? ShuffleWriter.folding(
                loaded.layout(),
                workload,
                context,
                rows -> new CombinerFold(combiner, loaded.schema, rows))
            : ShuffleWriter.plain(loaded.layout(), workload, context)) {
      mapAll(new ShuffleEmitter(loaded.schema, shuffle.sink(), context));
      return TaskOutput.newBuilder()
          .setOutputRecords(shuffle.sink().records())
          .setMap(shuffle.finish());
    }
  }

  private void mapAll(Emitter out) {
    MapTask task = workload.getTask().getMap();
    context.start();
    switch (loaded.job) {
      case LineJob job -> forEachSource(source -> mapLines(job, source, out));
      case CsvJob job -> forEachSource(source -> mapRows(job, source, out));
      case GeneratorJob job ->
          Thrown.guard("generate", () -> job.generate(task.getIndex(), task.getGenerators(), out));
    }
    Thrown.guard("finishMap", () -> loaded.job.finishMap(out));
  }

  private interface SourceMapper {
    void map(Source source) throws IOException;
  }

  private void forEachSource(SourceMapper mapper) {
    List<Source> sources = Source.ofSplits(workload);
    sourceCount = sources.size();
    for (Source source : sources) {
      try {
        mapper.map(source);
      } catch (IOException e) {
        throw TaskException.of(e);
      }
      sourcesDone++;
    }
  }

  private void count(RecordReader reader) {
    if (++inputRecords % RECORDS_PER_REPORT == 1) {
      report(reader);
    } else {
      context.alive();
    }
  }

  private void report(RecordReader reader) {
    context.progress((sourcesDone + reader.progress()) / sourceCount);
  }

  private void mapLines(LineJob job, Source source, Emitter out) throws IOException {
    try (LineReader line = new LineReader(source, options)) {
      while (line.next()) {
        count(line);
        try {
          job.map(line, out);
        } catch (Exception | LinkageError | AssertionError | StackOverflowError e) {
          throw Thrown.failure(line.location(), "map", e);
        }
      }
    }
  }

  private void mapRows(CsvJob job, Source source, Emitter out) throws IOException {
    try (RowReader reader = new RowReader(source, options)) {
      while (true) {
        TableRows table = reader.nextTable();
        if (table != null) {
          mapTable(job, table, out);
          report(reader);
        } else if (reader.next()) {
          count(reader);
          mapRow(job, reader, out);
        } else {
          return;
        }
      }
    }
  }

  private void mapTable(CsvJob job, TableRows rows, Emitter out) {
    while (rows.next()) {
      inputRecords++;
      context.alive();
      mapRow(job, rows, out);
    }
  }

  private static void mapRow(CsvJob job, Row row, Emitter out) {
    try {
      job.map(row, out);
    } catch (Exception | LinkageError | AssertionError | StackOverflowError e) {
      throw Thrown.failure(RecordReader.location(row), "map", e);
    }
  }
}
