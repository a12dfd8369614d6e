package org.deskfarm.client;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import org.deskfarm.client.get.NotATable;
import org.deskfarm.client.put.PutOptions;
import org.deskfarm.client.put.PutReadings;
import org.deskfarm.client.put.PutSource;
import org.deskfarm.core.env.Refused;
import org.deskfarm.engine.job.InvalidJobException;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.format.wire.TextOptions;
import org.deskfarm.net.EventLoop;
import org.deskfarm.net.Profile;
import org.deskfarm.sql.plan.RefusedStatementException;

/**
 * A cluster, for Java programs: see docs/java-client.md. This class, {@link JobRun} and {@link
 * JobReport} keep their methods from release to release. Any number of threads may share one.
 */
public final class Deskfarm implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  private static final Jobs.Watcher SILENT =
      new Jobs.Watcher() {
        @Override
        public void running(JobStatus job) {}

        @Override
        public void outOfTouch(String cause) {}
      };

  /**
   * The cluster said no, or the job is not a valid one. Asking again won't help while the cause
   * stands, such as a full quota or a job that holds the name.
   */
  public static final class RefusedException extends IOException {
    private static final long serialVersionUID = 1;

    RefusedException(String message, Exception cause) {
      super(message, cause);
    }
  }

  /**
   * A put holds several times what it reads, up to a third of the heap. So large ones take turns.
   */
  private static final int PUT_BYTES_AT_ONCE = Crew.transferBudget() / 2;

  private static final Semaphore PUT_BYTES = new Semaphore(PUT_BYTES_AT_ONCE, true);

  private final Cluster cluster;
  private final Calls calls = new Calls(this::disconnect);
  final EventLoop loop = new EventLoop(calls::fail);

  private Deskfarm(Path profile, Duration timeout) throws IOException {
    cluster = new Cluster(new Connection(Profile.read(profile), profile, loop), timeout);
  }

  public static Deskfarm connect(Path profile) throws IOException {
    return connect(profile, PATIENCE);
  }

  /** Each request waits up to {@code timeout} for a cluster that doesn't answer. */
  public static Deskfarm connect(Path profile, Duration timeout) throws IOException {
    return new Deskfarm(profile, timeout);
  }

  /**
   * Stores a file or a folder under a new name, whole or not at all. A file goes into a {@code
   * remote} that ends in a slash.
   */
  public void put(Path local, String remote) throws IOException, InterruptedException {
    put(local, remote, PutOptions.DEFAULT);
  }

  /**
   * As {@link #put}, in place of whatever has the name. It is refused if that would lose its
   * options for reading.
   */
  public void replace(Path local, String remote) throws IOException, InterruptedException {
    put(local, remote, PutOptions.DEFAULT.replacing(true));
  }

  /** The same, but the files keep the options for reading that they had, or else drop them. */
  public void replace(Path local, String remote, boolean keepOptions)
      throws IOException, InterruptedException {
    var readings =
        new PutReadings(null, keepOptions ? PutReadings.Earlier.KEEP : PutReadings.Earlier.DROP);
    put(local, remote, PutOptions.DEFAULT.replacing(true).readAs(readings));
  }

  /** Writes one CSV table with one header, from files that are each read as their options say. */
  public void readTable(String remote, OutputStream out) throws IOException, InterruptedException {
    deliver(
        into ->
            cluster
                .store()
                .table(cluster.names().open(remote), into, TextOptions.getDefaultInstance()),
        out);
  }

  /** Writes a file, or a folder's files in name order, as of one moment. */
  public void read(String remote, OutputStream out) throws IOException, InterruptedException {
    deliver(into -> cluster.store().cat(List.of(remote), into), out);
  }

  /**
   * Writes a query's answer as CSV, with a header. The parameters are written as for {@code sql
   * -D}.
   */
  public void sql(String statement, Map<String, String> parameters, OutputStream out)
      throws IOException, InterruptedException {
    try {
      deliver(
          into -> CsvAnswers.write(cluster.queries(), statement, parameters, SILENT, into), out);
    } catch (RefusedStatementException | NotATable e) {
      throw new RefusedException(String.valueOf(e.getMessage()), e);
    }
  }

  /** Returns the job's id. The job goes on if this program ends. */
  public long submit(JobRun job) throws IOException, InterruptedException {
    SubmitJob submit;
    try {
      submit = job.toSubmit();
    } catch (InvalidJobException | IllegalArgumentException e) {
      throw new RefusedException(String.valueOf(e.getMessage()), e);
    }
    return ask(() -> cluster.jobs().submit(submit)).getJob();
  }

  public JobReport status(long job) throws IOException, InterruptedException {
    return JobReport.of(ask(() -> cluster.jobs().status(job)));
  }

  /** Waits until the job has ended, however it ends, through any failover or loss of quorum. */
  public JobReport await(long job) throws IOException, InterruptedException {
    JobStatus unknown = JobStatus.newBuilder().setJob(job).build();
    return JobReport.of(ask(() -> cluster.jobs().await(unknown, SILENT)));
  }

  /** Carries a failed job on from its finished tasks. */
  public void retry(long job) throws IOException, InterruptedException {
    ask(() -> cluster.jobs().retry(job, 0));
  }

  /** The same, with a new memory cap for each task. */
  public void retry(long job, long memoryBytes) throws IOException, InterruptedException {
    ask(() -> cluster.jobs().retry(job, Jobs.checkedMemory(memoryBytes)));
  }

  public void cancel(long job) throws IOException, InterruptedException {
    ask(() -> cluster.jobs().cancel(job));
  }

  /** Calls that are under way on other threads, and later calls, throw an IOException. */
  @Override
  public void close() {
    calls.close();
  }

  private void disconnect() {
    cluster.close();
  }

  private void put(Path local, String remote, PutOptions options)
      throws IOException, InterruptedException {
    PutSource source = PutSource.of(local);
    String name;
    try {
      name = source.nameAt(remote, options.replace());
    } catch (IllegalArgumentException e) {
      throw new RefusedException(String.valueOf(e.getMessage()), e);
    }
    int weight = (int) Math.min(source.knownBytes(), PUT_BYTES_AT_ONCE);
    ask(
        () -> {
          PUT_BYTES.acquire(weight);
          try {
            return cluster.store().put(source, name, options, Progress.IGNORED);
          } finally {
            PUT_BYTES.release(weight);
          }
        });
  }

  private void deliver(InterruptibleOutput.Writer writer, OutputStream out)
      throws IOException, InterruptedException {
    ask(
        () -> {
          InterruptibleOutput.deliver(writer, out);
          return out;
        });
  }

  private <T> T ask(RetryPacer.Call<T> call) throws IOException, InterruptedException {
    try {
      return calls.run(call);
    } catch (Refused refused) {
      String why = refused.toMessage().getMessage();
      throw switch (refused.reason()) {
        case UNAVAILABLE, CHANGED, INTERNAL -> new IOException(why, refused);
        default -> new RefusedException(why, refused);
      };
    }
  }
}
