package org.deskfarm.engine.worker;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.deskfarm.engine.isolation.TaskJvm;
import org.deskfarm.engine.job.LocalWorkloads;
import org.deskfarm.engine.process.Folders;
import org.deskfarm.engine.process.ProcessTree;
import org.deskfarm.format.text.ChunkCutter;
import org.deskfarm.format.wire.JavaProgram;
import org.deskfarm.format.wire.MapOutput;
import org.deskfarm.format.wire.Program;
import org.deskfarm.format.wire.RecordKind;
import org.deskfarm.format.wire.StreamingProgram;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.format.wire.TaskResult;
import org.deskfarm.format.wire.WorkerOrder;
import org.deskfarm.format.wire.WorkerReport;
import org.deskfarm.format.wire.Workload;

/**
 * Does a worker's work in this process, so that an ahead-of-time cache that is being recorded takes
 * in the classes and profiles that workers need.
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

  /** Runs a CSV job from a jar, and then a Streaming job, over some input. */
  public static void run(Path jar, String className, InputStream csv) throws IOException {
    Path folder = Files.createTempDirectory("deskfarm-rehearsal-");
    try {
      WorkerRehearsal rehearsal = new WorkerRehearsal(folder);
      rehearsal.shipment.add("job.jar", Files.readAllBytes(jar));
      rehearsal.workloads.put("/rehearsal.csv", csv, ChunkCutter.DEFAULT_CHUNK_SIZE);
      Program.Builder program = Program.newBuilder().setMemoryBytes(256 << 20);
      rehearsal.runJob(
          program
              .clone()
              .setRecords(RecordKind.CSV_ROWS)
              .setJava(JavaProgram.newBuilder().setClassName(className)));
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
}
