package org.deskfarm.cli;

import static java.lang.Integer.parseInt;
import static java.lang.Long.parseLong;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.deskfarm.client.Cluster;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.JobStatus;

/**
 * A Streaming job whose tasks a test can hold up, so that a fault falls at a chosen point however
 * fast the machine is. Its maps send numbered lines to random reducers, so the output is right only
 * if it draws on exactly one run of each map.
 */
final class HeldJob implements AutoCloseable {
  static final int REDUCERS = 6;

  private static final int MAPS = 12;
  private static final List<String> LINES =
      IntStream.range(100_000, 112_000).mapToObj(Integer::toString).toList();

  /** An attempt says where it runs, and then waits for as long as a file has its name. */
  private static final String SCRIPT =
      """
      task="$2-$mapreduce_task_partition"
      echo "$task ${mapreduce_task_attempt_id##*_} $PWD" >>"$1/started"
      while [ -e "$1/$task" ]; do sleep 0.2; done
      while [ -e "$1/most" ] && [ $(wc -l <"$1/started") -gt "$(cat "$1/most")" ]; do sleep 0.2; done
      [ "$2" = reduce ] && exec cut -f2
      exec awk -v seed=$$ 'BEGIN { srand(seed) } { print int(rand() * 1e9) "\\t" $0 }'
      """;

  private static final Pattern START = Pattern.compile("(\\S+) (\\d+) .*/peers/(\\d+)/.*");

  /** Attempts are numbered in the order in which leaders gave them out. */
  record Start(String task, long attempt, int peer) {}

  private final Farm farm;
  private final Path desk;
  private final Cluster cluster;
  private final int maps;
  private long id;

  /** Puts the input, and waits until it has all its copies and parity. */
  HeldJob(Farm farm, Path folder) throws Exception {
    this(farm, folder, MAPS);
  }

  HeldJob(Farm farm, Path folder, int maps) throws Exception {
    this.maps = maps;
    this.farm = farm;
    desk = Files.createDirectories(folder.resolve("desk"));
    cluster = farm.connect();
    Samples.text(desk.resolve("task.sh"), SCRIPT);
    Files.createFile(desk.resolve("started"));
    Path input = Files.write(desk.resolve("input"), LINES);
    farm.ok("put", input, "/input", "--chunk-size", Files.size(input) / MAPS);
    farm.awaitProtection();
  }

  /** Holds up every attempt at a task, such as {@code map-0} or {@code reduce-3}. */
  void hold(String task) throws IOException {
    Files.createFile(desk.resolve(task));
  }

  void release(String task) throws IOException {
    Files.delete(desk.resolve(task));
  }

  /** Holds up all attempts once so many have started. */
  void holdAfter(int starts) throws IOException {
    Files.writeString(desk.resolve("most"), Integer.toString(starts));
  }

  void releaseTheRest() throws IOException {
    Files.delete(desk.resolve("most"));
  }

  /** Holds up the reducers from this one on. */
  void holdReducers(int first) throws IOException {
    for (int reducer = first; reducer < REDUCERS; reducer++) {
      hold("reduce-" + reducer);
    }
  }

  void submit(String... options) throws Exception {
    String task = "sh task.sh '" + desk + "' ";
    Stream<String> command =
        Stream.of(
            "stream",
            "--files=" + desk.resolve("task.sh"),
            "--mapper=" + task + "map",
            "--reducer=" + task + "reduce",
            "--input=/input",
            "--output=/output",
            "--maps=" + maps,
            "--reducers=" + REDUCERS,
            "--detach");
    String printed = farm.ok(Stream.concat(command, Stream.of(options)).toArray()).out();
    id = Long.parseLong(printed.strip());
  }

  long id() {
    return id;
  }

  JobStatus status() throws Exception {
    return cluster.jobs().status(id);
  }

  /** The peers that have started tasks whose names begin like this, once for each start. */
  List<Integer> hosts(String task) throws IOException {
    return starts(task).map(Start::peer).toList();
  }

  /**
   * The attempts at maps that were ordered after one at a reduce, and so after every map had won.
   * When a script began says less: that of a backup which has lost may begin before it is stopped.
   */
  List<Start> reruns() throws IOException {
    long firstReduce = starts("reduce-").mapToLong(Start::attempt).min().orElseThrow();
    return starts("map-").filter(start -> start.attempt > firstReduce).toList();
  }

  private Stream<Start> starts(String task) throws IOException {
    return START
        .matcher(Files.readString(desk.resolve("started")))
        .results()
        .map(line -> new Start(line.group(1), parseLong(line.group(2)), parseInt(line.group(3))))
        .filter(start -> start.task.startsWith(task));
  }

  /** Waits for a task to start, and says where it did. */
  int awaitHost(String task) throws Exception {
    Farm.eventually(task + " starts", () -> !hosts(task).isEmpty());
    return hosts(task).getFirst();
  }

  void awaitReducers(int done) throws Exception {
    Farm.eventually(done + " reducers are done", () -> status().getReducersDone() == done);
  }

  /** Lets all the reducers go, waits for the commit, and checks that each line is there once. */
  JobStatus finish() throws Exception {
    for (int reducer = 0; reducer < REDUCERS; reducer++) {
      Files.deleteIfExists(desk.resolve("reduce-" + reducer));
    }
    Farm.eventually("the job ends", () -> status().getState() != JobState.RUNNING);
    JobStatus job = status();
    assertThat(job.getState()).as(job.getFailure()).isEqualTo(JobState.COMMITTED);
    assertThat(farm.lines("/output").stream().map(String::strip).toList()).isEqualTo(LINES);
    assertThat(job.getFigures().getInputRecords()).isEqualTo(LINES.size());
    return job;
  }

  @Override
  public void close() {
    cluster.close();
  }
}
