import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.deskfarm.cli.jobs.JobWatch;
import org.deskfarm.cli.text.Terminal;
import org.deskfarm.client.Cluster;
import org.deskfarm.client.Jobs;
import org.deskfarm.client.table.Queries;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.SqlColumn;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.query.Cutter;
import org.deskfarm.sql.block.BlockCsv;
import org.deskfarm.sql.block.RowBlock;
import org.deskfarm.sql.plan.QueryPlanner;
import org.deskfarm.sql.run.DuckDbDatabase;
import org.deskfarm.sql.run.DuckDbLibrary;
import org.deskfarm.testing.PlainDuckDb;
import org.deskfarm.testing.TpcH;
import org.deskfarm.testing.TpcTexts;

/**
 * For bench/sql, which has a folder of tables in Parquet. It writes TPC-H there, runs a statement
 * in plain DuckDB, or is a client that stays. That one starts the files that each line of its input
 * names, five a second, and prints an empty line once all have answered. After the next line it
 * checks each answer, and prints its seconds, DuckDB's, and the query's figures.
 */
final class SqlTimes {
  private static final Duration GAP = Duration.ofMillis(200);

  private record TimedAnswer(String statement, String csv, double seconds, JobStatus job) {}

  private SqlTimes() {}

  public static void main(String[] args) throws Exception {
    try (var plain = new PlainDuckDb()) {
      switch (args[0]) {
        case "generate" -> generate(plain, Path.of(args[1]), Double.parseDouble(args[2]));
        case "run" -> plain.run(args[1]);
        default -> time(plain, Path.of(args[1]), Path.of(args[2]));
      }
    }
    System.exit(0);
  }

  private static void generate(PlainDuckDb plain, Path folder, double scale) throws Exception {
    for (var table : TpcH.generate(scale, folder).entrySet()) {
      plain.run(
          "COPY (%s) TO '%s.parquet'".formatted(table.getValue(), folder.resolve(table.getKey())));
      Files.delete(folder.resolve(table.getKey()));
    }
    for (int query = 1; query <= TpcH.QUERIES; query++) {
      Files.writeString(folder.resolve(query + ".sql"), TpcH.query(query));
      Files.writeString(
          folder.resolve(query + ".spark"), TpcTexts.resource("/tpch/q" + query + ".sql"));
    }
  }

  private static void time(PlainDuckDb plain, Path folder, Path profile) throws Exception {
    plain.run("SET threads = " + Runtime.getRuntime().availableProcessors());
    try (var files = Files.newDirectoryStream(folder, "*.parquet")) {
      for (Path file : files) {
        plain.run(
            "CREATE VIEW \"/"
                + file.getFileName().toString().replace(".parquet", "")
                + "\" AS FROM '"
                + file
                + "'");
      }
    }
    try (Cluster cluster = Cluster.connect(profile, Duration.ofMinutes(3));
        var planner = new QueryPlanner(new DuckDbDatabase(DuckDbLibrary.load()));
        var watch = new JobWatch(Terminal.standard())) {
      for (String line; (line = IO.readln()) != null; ) {
        List<Future<TimedAnswer>> answers = new ArrayList<>();
        try (var analysts = Executors.newCachedThreadPool()) {
          for (String file : line.split("\t", -1)) {
            Thread.sleep(answers.isEmpty() ? Duration.ZERO : GAP);
            answers.add(
                analysts.submit(
                    () -> ask(cluster, planner, watch, Files.readString(Path.of(file)))));
          }
        }
        IO.println();
        IO.readln();
        for (Future<TimedAnswer> answer : answers) {
          check(plain, answer.get());
        }
      }
    }
  }

  private static void check(PlainDuckDb plain, TimedAnswer answer) throws Exception {
    long start = System.nanoTime();
    plain.requireAnswer(answer.statement, answer.csv, false);
    IO.println(
        "%.3f %.3f %d %d %d %.5f"
            .formatted(
                answer.seconds,
                (System.nanoTime() - start) / 1e9,
                answer.job.getQuery().getStagesDone(),
                answer.job.getFigures().getAttempts(),
                answer.job.getFigures().getShuffleBytes(),
                1
                    - answer.job.getQuery().getSkippedBytes()
                        / Math.max(1.0, answer.job.getInputBytes())));
  }

  private static TimedAnswer ask(Cluster cluster, QueryPlanner planner, JobWatch watch, String text)
      throws Exception {
    long start = System.nanoTime();
    SubmitJob job = Jobs.newSubmit("timed").build();
    var statement =
        new Queries.Statement(
            text, Map.of(), Cutter.usualLimits(job.getProgram().getMemoryBytes()));
    var answer = new ByteArrayOutputStream();
    var csv = new BlockCsv();
    var sink =
        new Queries.AnswerSink() {
          @Override
          public void start(List<SqlColumn> columns) {
            answer.writeBytes(
                (",".repeat(columns.size() - 1) + "\n").getBytes(StandardCharsets.UTF_8));
          }

          @Override
          public void accept(RowBlock rows) throws IOException {
            csv.write(rows, answer);
          }
        };
    JobStatus ended = cluster.queries().ask(planner, statement, job, watch, sink);
    if (ended.getState() != JobState.COMMITTED) {
      throw new IOException(ended.getFailure());
    }
    return new TimedAnswer(
        text, answer.toString(StandardCharsets.UTF_8), (System.nanoTime() - start) / 1e9, ended);
  }
}
