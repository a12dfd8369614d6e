package org.deskfarm.cli.gateway;

import com.google.gson.JsonObject;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.deskfarm.cli.command.ExitStatus;
import org.deskfarm.cli.command.Subcommand;
import org.deskfarm.cli.jobs.JobWatch;
import org.deskfarm.cli.postgres.PostgresServer;
import org.deskfarm.client.Cluster;
import org.deskfarm.client.get.RangeReader;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code deskfarm gateway}. */
@Command(
    name = "gateway",
    description = {
      "Let pandas, R, rclone and other S3 clients on this PC read the store, with your rights.",
      "It also answers POST /sql.",
      "Prints an address and new keys, and serves until Ctrl-C."
    })
public final class GatewayCommand extends Subcommand implements Callable<Integer> {
  private static final Duration IDLE = Duration.ofSeconds(10);

  @Option(names = "--port", paramLabel = "PORT", description = "Default: any free port.")
  private int port;

  @Option(
      names = "--postgres-port",
      paramLabel = "PORT",
      description = "Also speak PostgreSQL's protocol, on this port. With 0, on any free one.")
  private @Nullable Integer postgresPort;

  @Option(
      names = "--renew-password",
      description = "Replace the password for that, which otherwise stays the same.")
  private boolean renewPassword;

  @Option(names = "--json", description = "Print the address and keys as one line of JSON.")
  private boolean json;

  @Option(
      names = "--bare-parts",
      description =
          "Serve files with no header to pandas and the like. Give them the columns' names, or they"
              + " lose each file's first row.")
  private boolean bareParts;

  @Option(
      names = "--attached",
      description =
          "For the Python package: end when standard input does, and let queries store their"
              + " answers and run functions.")
  private boolean attached;

  @Override
  public Integer call() throws IOException, InterruptedException {
    require(port >= 0 && port <= 0xFFFF, "--port must be from 0 to 65535");
    require(
        postgresPort == null || (postgresPort >= 0 && postgresPort <= 0xFFFF),
        "--postgres-port must be from 0 to 65535");
    require(postgresPort != null || !renewPassword, "--renew-password needs --postgres-port");
    if (attached) {
      Thread.ofPlatform().daemon().start(GatewayCommand::exitAtInput);
    }
    var signatures = Signatures.withNewKeys();
    try (Cluster cluster = connect();
        RangeReader reader = cluster.store().rangeReader();
        var tables = new CsvTables(cluster.names(), cluster.store(), reader, terminal()::message)) {
      // Fails now, and not at the first read, if the cluster is away or refuses this user.
      cluster.names().list("/");
      var files = new StoredFiles(cluster.names(), reader, terminal()::message);
      var sql = new SqlEndpoint(cluster, terminal(), attached);
      BareParts parts = bareParts ? BareParts.SERVED : BareParts.REFUSED;
      try (var gateway =
              new Gateway(port, signatures, files, tables, parts, sql, terminal()::message);
          var watch = new JobWatch(terminal());
          PostgresServer postgres =
              postgresPort == null
                  ? null
                  : new PostgresServer(
                      postgresPort,
                      PostgresServer.passwordOf(profile(), renewPassword),
                      cluster,
                      watch)) {
        announce(gateway.endpoint(), signatures, postgres);
        giveBackMemoryWhenIdle(reader, tables, sql);
      }
    }
    return ExitStatus.DONE;
  }

  /** As at Ctrl-C, that cancels the queries which clients are waiting for. */
  @SuppressWarnings("SystemExitOutsideMain")
  private static void exitAtInput() {
    try {
      var _ = System.in.read();
    } catch (IOException e) {
      // A broken input has ended too.
    }
    System.exit(ExitStatus.DONE);
  }

  /** Until interrupted. An idle JVM never collects, and so would keep its largest heap all day. */
  private static void giveBackMemoryWhenIdle(RangeReader reader, CsvTables tables, SqlEndpoint sql)
      throws IOException, InterruptedException {
    while (true) {
      Thread.sleep(IDLE);
      tables.dropIdle();
      if (reader.dropIfIdle() || sql.hasBecomeIdle()) {
        System.gc();
      }
    }
  }

  private void announce(String endpoint, Signatures keys, @Nullable PostgresServer postgres)
      throws IOException {
    if (json) {
      var line = new JsonObject();
      line.addProperty("endpoint", endpoint);
      line.addProperty("bucket", Views.BUCKET);
      line.addProperty("region", Gateway.REGION);
      line.addProperty("access_key", keys.accessKey());
      line.addProperty("secret_key", keys.secretKey());
      if (postgres != null) {
        line.addProperty("postgres", postgres.address());
      }
      terminal().result(line.toString());
      return;
    }
    terminal()
        .result(
            """
            AWS_ENDPOINT_URL=%s
            AWS_ACCESS_KEY_ID=%s
            AWS_SECRET_ACCESS_KEY=%s
            AWS_DEFAULT_REGION=%s\
            """
                .formatted(endpoint, keys.accessKey(), keys.secretKey(), Gateway.REGION));
    if (postgres != null) {
      terminal().result("DATABASE_URL=" + postgres.address());
    }
    terminal()
        .message(
            "With these variables set, /risk is s3://%s/risk, and as one CSV file with a header s3://%1$s%2$s. Keep them to yourself. Ctrl-C ends it."
                .formatted(Views.BUCKET, CsvTables.pathOf("/risk")));
  }
}
