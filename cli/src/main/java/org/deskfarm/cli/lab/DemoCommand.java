package org.deskfarm.cli.lab;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.deskfarm.cli.text.Units.bytes;
import static org.deskfarm.cli.text.Units.count;
import static org.deskfarm.cli.text.Units.duration;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.deskfarm.cli.command.ExitStatus;
import org.deskfarm.cli.command.Subcommand;
import org.deskfarm.cli.files.TransferProgress;
import org.deskfarm.cli.jobs.Examples;
import org.deskfarm.cli.text.TextTable;
import org.deskfarm.client.Cluster;
import org.deskfarm.client.Progress;
import org.deskfarm.client.put.PutOptions;
import org.deskfarm.client.put.PutSource;
import org.deskfarm.engine.job.InvalidJobException;
import org.deskfarm.format.wire.JobFigures;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.lab.local.LocalCluster;
import picocli.CommandLine.Command;

/** {@code deskfarm demo}. */
@Command(
    name = "demo",
    description = {
      "See it work, on this machine.",
      "Starts a cluster, generates claims, runs the risk job while peers are killed and frozen,"
          + " checks the answer and cleans up."
    })
public final class DemoCommand extends Subcommand implements Callable<Integer> {
  private static final int CORES = Runtime.getRuntime().availableProcessors();

  /** Five is the fewest that keep a quorum, and room for three copies, with two gone. */
  private static final int PEERS = Math.clamp(CORES / 2, 5, 8);

  private static final long SIZE = Math.clamp(CORES * 50_000_000L, 100_000_000, 600_000_000);
  private static final int CHUNKS = 64;
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final String INPUT = "/claims";
  private static final String OUTPUT = "/risk";

  @Override
  public Integer call() throws IOException, InterruptedException, InvalidJobException {
    try (var demo = new DemoCluster()) {
      terminal().message("Starting " + PEERS + " peers in " + demo.folder);
      demo.cluster.up(new LocalCluster.Shape(PEERS, 2, 0));
      terminal().message("Generating " + bytes(SIZE) + " of claims");
      Path claims = demo.folder.resolve("claims");
      ClaimFiles.write(claims, SIZE, 1, Progress.IGNORED);
      try (Cluster client = Cluster.connect(demo.cluster.profile(), PATIENCE)) {
        put(client, claims);
        terminal().message("Running the risk job");
        var churn = new DemoChurn(terminal(), demo.cluster, client.status().getLeader());
        JobStatus job = run(client, churn);
        if (job.getState() != JobState.COMMITTED) {
          throw new IOException("the job failed: " + job.getFailure());
        }
        terminal().message("Checking the answer against a plain computation in one thread");
        var output = new ByteArrayOutputStream();
        client.store().cat(List.of(OUTPUT), output);
        List<String> lines = output.toString(UTF_8).lines().sorted().toList();
        boolean right = lines.equals(PlainRisk.answer(claims));
        terminal().result(summary(job, churn, lines.size(), right));
        return right ? ExitStatus.DONE : ExitStatus.FAILED;
      }
    }
  }

  private void put(Cluster client, Path claims) throws IOException, InterruptedException {
    terminal().message("Storing them, with three encrypted copies of each chunk");
    try (var progress = new TransferProgress(terminal(), "put")) {
      client
          .store()
          .put(PutSource.of(claims), INPUT, PutOptions.forFiles(SIZE / CHUNKS, false), progress);
    }
    terminal().message("Waiting for fsck to show them protected");
    long start = System.nanoTime();
    while (client.names().fsck(INPUT).getUnprotected() > 0) {
      if (System.nanoTime() - start > PATIENCE.toNanos()) {
        throw new IOException("the claims had no parity after " + duration(PATIENCE.toMillis()));
      }
      Thread.sleep(100);
    }
  }

  private static JobStatus run(Cluster client, DemoChurn churn)
      throws IOException, InterruptedException, InvalidJobException {
    SubmitJob job = Examples.risk(Map.of()).toSubmit().addInputs(INPUT).setOutput(OUTPUT).build();
    try (churn) {
      return client.jobs().await(client.jobs().submit(job), churn);
    }
  }

  private static TextTable summary(JobStatus job, DemoChurn churn, int lines, boolean right) {
    JobFigures figures = job.getFigures();
    var table = new TextTable("ll");
    table.row("cluster", PEERS + " peer processes, on " + count(CORES, "core"));
    table.row(
        "input",
        bytes(job.getInputBytes()) + ", " + count(figures.getInputRecords(), "transaction"));
    table.row(
        "job",
        duration(job.getElapsedMillis())
            + " from submit to commit; "
            + count(job.getMapsDone(), "map")
            + ", "
            + count(job.getReducers(), "reducer"));
    table.row("churn", churn.summary());
    table.row(
        "cost",
        count(figures.getDepartedAttempts(), "attempt")
            + " lost, "
            + count(figures.getFinishedMapsRerun(), "finished map")
            + " run again");
    table.row(
        "answer",
        count(lines, "line")
            + (right ? ", exactly right" : ", WRONG: not those of the plain computation"));
    return table;
  }
}
