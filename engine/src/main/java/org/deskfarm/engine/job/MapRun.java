package org.deskfarm.engine.job;

import java.io.IOException;
import java.util.List;
import java.util.function.Function;
import org.deskfarm.api.Batch;
import org.deskfarm.api.BatchJob;
import org.deskfarm.api.Column;
import org.deskfarm.api.Combiner;
import org.deskfarm.api.CsvJob;
import org.deskfarm.api.GeneratorJob;
import org.deskfarm.api.LineJob;
import org.deskfarm.api.Row;
import org.deskfarm.engine.TaskContext;
import org.deskfarm.engine.TaskException;
import org.deskfarm.engine.input.infer.Inference;
import org.deskfarm.engine.input.scan.LineReader;
import org.deskfarm.engine.input.scan.Readers;
import org.deskfarm.engine.input.scan.RecordInput;
import org.deskfarm.engine.input.scan.RecordReader;
import org.deskfarm.engine.input.scan.RowBatch;
import org.deskfarm.engine.input.scan.RowInput;
import org.deskfarm.engine.input.scan.SampleShare;
import org.deskfarm.engine.input.scan.Source;
import org.deskfarm.engine.input.scan.TableRows;
import org.deskfarm.engine.shuffle.RecordSink;
import org.deskfarm.engine.shuffle.Rows;
import org.deskfarm.engine.shuffle.ShuffleWriter;
import org.deskfarm.format.wire.MapTask;
import org.deskfarm.format.wire.Program;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.format.wire.Workload;

/** Feeds a map's input to a job, and sends what it emits to the shuffle or to the job's output. */
final class MapRun {
  private static final int RECORDS_PER_REPORT = 256;

  private final LoadedJob loaded;
  private final JobThreads started;
  private final Workload workload;
  private final TaskContext context;
  private final Readers readers;
  private final List<Column> columns;
  private final List<SampleShare> shares;
  private final boolean threads;
  private final KeptRecords keptRows = new KeptRecords();

  private long inputRecords;
  private Runnable betweenSplits = () -> {};
  private int sourcesDone;

  MapRun(LoadedJob loaded, JobThreads started, Workload workload, TaskContext context) {
    this.started = started;
    this.loaded = loaded;
    this.workload = workload;
    this.context = context;
    Program program = workload.getTask().getProgram();
    readers = new Readers(program, new Inference());
    columns = NamedColumns.of(loaded.job);
    threads = PartOutput.mayHaveThreads(workload);
    shares = SampleShare.of(workload.getTask().getMap(), Source.ofSplits(workload));
  }

  TaskOutput.Builder run() {
    TaskOutput.Builder result = workload.getTask().getReducers() == 0 ? toOutput() : toShuffle();
    return result.setInputRecords(inputRecords).setInputTraits(readers.traits());
  }

  private TaskOutput.Builder toOutput() {
    PartOutput out = started.watch(PartOutput.of(workload, context));
    mapAll(new LineEmitter(loaded.schema, out, context, threads));
    return out.finish();
  }

  private TaskOutput.Builder toShuffle() {
    ShuffleWriter shuffle = newShuffle();
    betweenSplits = shuffle.sink()::nextSplit;
    try {
      mapAll(new ShuffleEmitter(loaded.schema, shuffle.sink(), context, threads));
    } catch (TaskException e) {
      if (!shuffle.hasSampledEnough()) {
        throw e;
      }
    }
    return shuffle.finish(SampleShare.bytesRead(shares));
  }

  /** A combiner's own fields widen every record, which pays only where equal keys lie together. */
  private ShuffleWriter newShuffle() {
    if (loaded.job instanceof Combiner combiner) {
      Function<Rows, RecordSink.Fold> fold =
          rows -> new CombinerFold(combiner, loaded.schema, rows);
      if (loaded.schema.combinerFields() == 0) {
        return ShuffleWriter.folding(loaded.layout(), workload, context, fold);
      } else if (workload.getTask().getClusteredInput()) {
        return ShuffleWriter.foldingNeighbours(loaded.layout(), workload, context, fold);
      }
    }
    return ShuffleWriter.plain(loaded.layout(), workload, context);
  }

  private void mapAll(RecordEmitter out) {
    MapTask task = workload.getTask().getMap();
    started.watch(out);
    context.start();
    switch (loaded.job) {
      case LineJob job -> forEachSource(share -> mapLines(job, share, out));
      case BatchJob job -> forEachSource(share -> mapBatches(job, share, out));
      case CsvJob job -> forEachSource(share -> mapRows(job, share, out));
      case GeneratorJob job ->
          Thrown.guard("generate", () -> job.generate(task.getIndex(), task.getGenerators(), out));
    }
    Thrown.guard("finishMap", () -> loaded.job.finishMap(out));
    started.awaitIdle();
    out.close();
  }

  private interface SourceMapper {
    void map(SampleShare share) throws IOException;
  }

  private void forEachSource(SourceMapper mapper) {
    for (SampleShare share : shares) {
      if (sourcesDone > 0) {
        betweenSplits.run();
      }
      try {
        if (share.wantsMore()) {
          mapper.map(share);
        }
      } catch (IOException e) {
        throw TaskException.of(e);
      }
      sourcesDone++;
    }
  }

  private void count(RecordInput reader) {
    if (++inputRecords % RECORDS_PER_REPORT == 1) {
      report(reader);
    } else {
      context.alive();
    }
  }

  private void report(RecordInput reader) {
    context.progress((sourcesDone + reader.progress()) / shares.size());
  }

  private void mapLines(LineJob job, SampleShare share, RecordEmitter out) throws IOException {
    try (LineReader line = readers.lines(share.source())) {
      while (share.wantsMore() && line.next()) {
        share.addRecord(line);
        count(line);
        try {
          job.map(KeptRecords.copy(line), out);
          out.endOfInputRecord();
        } catch (Exception | LinkageError | AssertionError | StackOverflowError e) {
          throw Thrown.failure(line.location(), "map", e);
        }
      }
    }
  }

  private void mapRows(CsvJob job, SampleShare share, RecordEmitter out) throws IOException {
    try (RowInput reader = readers.rows(share.source(), columns)) {
      while (share.wantsMore()) {
        TableRows table = reader.nextTable();
        if (table != null) {
          share.addTable(reader, table);
          mapTable(job, table, out);
          report(reader);
        } else if (reader.next()) {
          share.addRecord(reader);
          count(reader);
          mapRow(job, reader, out);
        } else {
          return;
        }
      }
    }
  }

  private void mapBatches(BatchJob job, SampleShare share, RecordEmitter out) throws IOException {
    try (RowInput reader = readers.rows(share.source(), columns)) {
      RowBatch batch = reader.batches();
      while (share.wantsMore()) {
        TableRows table = reader.nextTable();
        if (table != null) {
          share.addTable(reader, table);
          mapBatch(job, table.asBatch(), out);
          table.requireIntact();
        } else if (batch.next(share)) {
          mapBatch(job, batch, out);
          batch.end();
        } else {
          return;
        }
        report(reader);
      }
    }
  }

  private void mapBatch(BatchJob job, Batch rows, RecordEmitter out) {
    inputRecords += rows.size();
    try {
      job.map(rows, out);
      out.endOfInputRecord();
    } catch (TaskException e) {
      throw e;
    } catch (Exception | LinkageError | AssertionError | StackOverflowError e) {
      out.discard();
      for (int row = 0; row < rows.size(); row++) {
        mapRow(job, rows.row(row), out);
      }
      String first = RecordReader.location(rows.row(0));
      long last = rows.row(rows.size() - 1).lineNumber();
      throw Thrown.failure(first + " to " + last, "map", e);
    }
  }

  private void mapTable(CsvJob job, TableRows rows, RecordEmitter out) {
    while (rows.next()) {
      inputRecords++;
      context.alive();
      mapRow(job, rows, out);
    }
  }

  private void mapRow(CsvJob job, Row row, RecordEmitter out) {
    try {
      job.map(keptRows.lend(row), out);
      keptRows.expire();
      out.endOfInputRecord();
    } catch (Exception | LinkageError | AssertionError | StackOverflowError e) {
      throw Thrown.failure(RecordReader.location(row), "map", e);
    }
  }
}
