import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.deskfarm.cli.jobs.JobWatch;
import org.deskfarm.cli.text.Terminal;
import org.deskfarm.client.Cluster;
import org.deskfarm.client.Jobs;
import org.deskfarm.client.table.Queries;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.query.Cutter;
import org.deskfarm.sql.block.BlockCsv;
import org.deskfarm.sql.plan.QueryPlanner;
import org.deskfarm.sql.run.DuckDbDatabase;
import org.deskfarm.sql.run.DuckDbLibrary;
import org.deskfarm.testing.PlainDuckDb;
import org.deskfarm.testing.TpcH;
import org.deskfarm.testing.TpcTexts;

/**
 * For bench/sql. With a folder and a scale, it writes TPC-H's tables and queries there. With a
 * folder and a profile, it is a client that stays: it runs each file that standard input names,
 * checks the answer, and prints its seconds, DuckDB's on Parquet, and the query's figures.
 */
final class SqlTimes {
  private SqlTimes() {}

  public static void main(String[] args) throws Exception {
    try (var plain = new PlainDuckDb()) {
      if (args[0].equals("generate")) {
        generate(plain, Path.of(args[1]), Double.parseDouble(args[2]));
      } else {
        time(plain, Path.of(args[1]), Path.of(args[2]));
      }
    }
    System.exit(0);
  }

  private static void generate(PlainDuckDb plain, Path folder, double scale) throws Exception {
    for (var table : TpcH.generate(scale, folder).entrySet()) {
      for (String kind : List.of(".csv", ".parquet")) {
        plain.run(
            "COPY (" + table.getValue() + ") TO '" + folder.resolve(table.getKey() + kind) + "'");
      }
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
      for (String file; (file = IO.readln()) != null; ) {
        String text = Files.readString(Path.of(file));
        var answer = new ByteArrayOutputStream();
        long start = System.nanoTime();
        JobStatus job = ask(cluster, planner, watch, text, answer);
        long answered = System.nanoTime();
        plain.requireAnswer(text, answer.toString(StandardCharsets.UTF_8), false);
        IO.println(
            "%.3f %.3f %d %d %d"
                .formatted(
                    (answered - start) / 1e9,
                    (System.nanoTime() - answered) / 1e9,
                    job.getQuery().getStagesDone(),
                    job.getFigures().getAttempts(),
                    job.getFigures().getShuffleBytes()));
      }
    }
  }

  private static JobStatus ask(
      Cluster cluster,
      QueryPlanner planner,
      JobWatch watch,
      String text,
      ByteArrayOutputStream answer)
      throws Exception {
    SubmitJob job = Jobs.newSubmit("timed").build();
    var statement =
        new Queries.Statement(
            text, Map.of(), Cutter.usualLimits(job.getProgram().getMemoryBytes()));
    var query = cluster.queries().submit(planner, statement, job, watch);
    JobStatus ended = cluster.jobs().await(query.job(), watch);
    answer.write((",".repeat(query.columns().size() - 1) + "\n").getBytes(StandardCharsets.UTF_8));
    var csv = new BlockCsv();
    cluster.queries().read(ended, query.columns().size(), rows -> csv.write(rows, answer));
    return cluster.jobs().cancel(ended.getJob());
  }
}
