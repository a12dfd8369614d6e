package org.deskfarm.engine.worker;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.deskfarm.api.Batch;
import org.deskfarm.api.BatchJob;
import org.deskfarm.api.Column;
import org.deskfarm.api.CsvJob;
import org.deskfarm.api.DateField;
import org.deskfarm.api.DoubleField;
import org.deskfarm.api.Emitter;
import org.deskfarm.api.Group;
import org.deskfarm.api.LongField;
import org.deskfarm.api.Output;
import org.deskfarm.api.Row;
import org.deskfarm.api.TextField;
import org.deskfarm.engine.isolation.TaskJvm;
import org.deskfarm.engine.job.InvalidJobException;
import org.deskfarm.engine.job.LocalJob;
import org.deskfarm.engine.job.LocalWorkloads;
import org.deskfarm.engine.process.Folders;
import org.deskfarm.engine.process.ProcessTree;
import org.deskfarm.format.schema.ColumnTypes;
import org.deskfarm.format.text.ChunkCutter;
import org.deskfarm.format.wire.JavaProgram;
import org.deskfarm.format.wire.MapOutput;
import org.deskfarm.format.wire.Program;
import org.deskfarm.format.wire.QueryPlan;
import org.deskfarm.format.wire.QueryTable;
import org.deskfarm.format.wire.RecordKind;
import org.deskfarm.format.wire.StageProgram;
import org.deskfarm.format.wire.StreamingProgram;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.format.wire.TaskResult;
import org.deskfarm.format.wire.WorkerOrder;
import org.deskfarm.format.wire.WorkerReport;
import org.deskfarm.format.wire.Workload;
import org.deskfarm.query.Cutter;
import org.deskfarm.query.SqlTypes;
import org.deskfarm.sql.plan.QueryPlanner;
import org.deskfarm.sql.run.DuckDbDatabase;
import org.deskfarm.sql.run.DuckDbLibrary;

/**
 * Does a worker's work in this process, so that an ahead-of-time cache that is being recorded takes
 * in the classes that workers need.
 */
public final class WorkerRehearsal {
  private static final int REDUCERS = 4;

  private final LocalWorkloads workloads;
  private final Shipment shipment;
  private final TaskRunner runner;

  private WorkerRehearsal(Path folder) throws IOException {
    workloads = new LocalWorkloads(folder);
    shipment = new Shipment(folder, ChunkCutter.DEFAULT_CHUNK_SIZE);
    Files.createDirectory(TaskJvm.workingFolder(folder));
    runner = new TaskRunner(folder);
  }

  /**
   * Runs a job on lines from a jar, one on rows, one on batches, a query and a Streaming job, over
   * a CSV file.
   */
  public static void run(Path jar, String className, Path table)
      throws IOException, InvalidJobException {
    Path folder = Files.createTempDirectory("deskfarm-rehearsal-");
    try (InputStream csv = Files.newInputStream(table)) {
      WorkerRehearsal rehearsal = new WorkerRehearsal(folder);
      rehearsal.shipment.add("job.jar", Files.readAllBytes(jar));
      rehearsal.workloads.put("/rehearsal.csv", csv, ChunkCutter.DEFAULT_CHUNK_SIZE);
      Program.Builder program = Program.newBuilder().setMemoryBytes(256 << 20);
      rehearsal.runJob(program.clone().setJava(JavaProgram.newBuilder().setClassName(className)));
      var rows = LocalJob.of(EachType.class).input(table).reducers(REDUCERS);
      var _ = rows.run();
      var _ = LocalJob.of(OnlyNumbers.class).input(table).reducers(1).run();
      rehearsal.runJob(program.clone().setRecords(RecordKind.CSV_ROWS).setStage(stage()));
      // A mapper that every PC has, and no reducer.
      String mapper = Path.of(System.getProperty("java.home"), "bin", "java").toString();
      rehearsal.runTask(
          rehearsal.workloads.generator(
              program
                  .setStreaming(
                      StreamingProgram.newBuilder().addMapper(mapper).addMapper("--version"))
                  .build(),
              REDUCERS,
              0,
              1));
      var _ = ProcessTree.descendants(ProcessHandle.current());
    } finally {
      Folders.delete(folder);
    }
  }

  private static StageProgram stage() throws IOException {
    var table = QueryTable.newBuilder().setPath("/t").setRows(Integer.MAX_VALUE);
    ColumnTypes.parse("number BIGINT, real DOUBLE, date DATE, word VARCHAR, text VARCHAR")
        .forEach(
            each -> table.addColumnsBuilder().setName(each.getName()).setType(SqlTypes.of(each)));
    try (var planner = new QueryPlanner(new DuckDbDatabase(DuckDbLibrary.load()))) {
      QueryPlan plan =
          planner.plan(
              "SELECT DISTINCT * FROM '/t'",
              Map.of(),
              _ -> table.build(),
              Cutter.usualLimits(1 << 30));
      return StageProgram.newBuilder()
          .setSql(Cutter.ready(plan, Map.of()).getFirst().getProgram())
          .addTables(table)
          .build();
    }
  }

  private void runJob(Program.Builder program) throws IOException {
    List<MapOutput> maps = new ArrayList<>();
    for (Workload map : workloads.maps(program.build(), REDUCERS)) {
      maps.addAll(runTask(map).getRunsList());
    }
    for (int partition = 0; partition < REDUCERS; partition++) {
      runTask(workloads.reduce(program.build(), REDUCERS, partition, maps));
    }
  }

  private TaskOutput runTask(Workload workload) throws IOException {
    byte[] order = WorkerOrder.newBuilder().setRun(shipment.with(workload)).build().toByteArray();
    RunningTask task = new RunningTask(WorkerOrder.parseFrom(order).getRun());
    TaskResult result = task.run(runner);
    var _ = WorkerReport.parseFrom(task.report().setResult(result).build().toByteArray());
    if (result.hasFailure()) {
      throw new IllegalStateException(result.getFailure().getMessage() + "\n" + result.getLog());
    }
    return result.getOutput();
  }

  /** The same by column, and into output that is stored without being spelled. */
  public static final class OnlyNumbers extends BatchJob {
    private final LongField number = groupBy().longField();
    private final DateField date = value().dateField();

    @Override
    public void map(Batch rows, Emitter out) {
      out.records(rows.size())
          .set(number, rows.getLongs(Column.named("number")))
          .setEpochDays(date, rows.getEpochDays(Column.named("date")))
          .emit();
    }

    @Override
    public void reduce(Group group, Output out) {
      while (group.next()) {
        out.append(group.get(number)).comma().append(group.epochDay(date)).endLine();
      }
    }
  }

  /** Reads, shuffles and writes a value of each type. Public only because jobs must be. */
  public static final class EachType extends CsvJob {
    private final TextField word = groupBy().textField();
    private final DateField date = sortBy().dateField();
    private final LongField number = value().longField();
    private final DoubleField real = value().doubleField();

    @Override
    public void map(Row row, Emitter out) {
      out.set(word, row.getText(Column.named("word")))
          .set(date, row.getDate(Column.named("date")))
          .set(number, row.getLong(Column.named("number")))
          .set(real, row.getDouble(Column.named("real")))
          .emit();
    }
  }
}
