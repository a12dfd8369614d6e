package org.deskfarm.cli.files;

import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.deskfarm.cli.command.ExitStatus;
import org.deskfarm.cli.command.ReadingOptions;
import org.deskfarm.cli.command.Subcommand;
import org.deskfarm.cli.jobs.JobWatch;
import org.deskfarm.client.Cluster;
import org.deskfarm.client.Store;
import org.deskfarm.client.table.TableDescription;
import org.deskfarm.format.wire.TextOptions;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code deskfarm get}. */
@Command(
    name = "get",
    description = {"Copy a file or folder to this PC.", "It appears whole or not at all."})
public final class GetCommand extends Subcommand implements Callable<Integer> {
  /** Names by which other programs would take a file for something other than CSV. */
  private static final Pattern OTHER_FORMAT =
      Pattern.compile(
          "(?is).*\\.(xls[xmb]?|ods|feather|arrow|ipc|orc|avro|json|jsonl|ndjson|xml|html?|tsv"
              + "|rds|rda|rdata|dta|sav|sas7bdat|db|sqlite3?|duckdb|pkl|pickle|h5|pdf|gz|zip|zst|bz2|xz|lz4|7z|tar)");

  private static final Pattern PARQUET = Pattern.compile("(?is).*\\.(parquet|parq|pq)");

  @Parameters(index = "0", paramLabel = "REMOTE", description = "A file, a folder or a pattern.")
  private String remote = "";

  @Parameters(
      index = "1",
      paramLabel = "LOCAL",
      description =
          "What it will be called, or a folder and a slash. A name that exists is refused.")
  private String typed = "";

  @Option(names = "--merge", description = "Join a folder's files byte for byte, in name order.")
  private boolean merge;

  @Option(
      names = "--header",
      paramLabel = "LINE",
      description = "With --merge: start with this line.")
  private @Nullable String header;

  @Option(
      names = "--table",
      description =
          "Make one CSV file with one header, of a job's output or of CSV files; or one Parquet"
              + " file, if LOCAL ends with .parquet.")
  private boolean table;

  @Mixin private ReadingOptions reading = new ReadingOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    require(!typed.isEmpty(), "LOCAL is empty");
    require(
        !typed.equals("-"),
        "get writes files; to print, use `deskfarm cat" + (table ? " --table`" : "`"));
    Path local = Path.of(typed);
    boolean toFolder = typed.endsWith("/") || typed.endsWith(File.separator);
    require(!(merge && toFolder), typed + " is a folder, and --merge needs a file's name");
    require(merge || header == null, "--header needs --merge");
    require(!(table && merge), "give either --table or --merge");
    require(!(table && toFolder), typed + " is a folder, and --table needs a file's name");
    require(
        !(table && OTHER_FORMAT.matcher(typed).matches()),
        "--table writes plain CSV, and "
            + typed
            + " would pass for something else; end the name with .csv or .parquet");
    require(
        table || reading.given().isEmpty(), String.join(", ", reading.given()) + " needs --table");
    boolean parquet = table && PARQUET.matcher(typed).matches();
    require(
        !parquet || reading.given().isEmpty(),
        "Parquet gets the types that the put found, so give "
            + String.join(", ", reading.given())
            + " to put");
    TextOptions options = checked(reading::checked);
    try (Cluster cluster = connect();
        var progress = new TransferProgress(terminal(), "get")) {
      Store store = cluster.store();
      if (parquet) {
        getParquet(cluster, local);
      } else if (table) {
        terminal()
            .message(leftOut(store.table(cluster.names().open(remote), local, options, progress)));
      } else if (merge) {
        String start = header == null ? "" : header + "\n";
        terminal()
            .message(
                store
                    .merge(remote, local, start.getBytes(StandardCharsets.UTF_8), progress)
                    .remark());
      } else if (toFolder) {
        terminal().message(store.getInto(remote, local, progress).remark());
      } else {
        terminal().message(store.get(remote, local, progress).remark());
      }
    }
    return ExitStatus.DONE;
  }

  private void getParquet(Cluster cluster, Path local) throws IOException, InterruptedException {
    try (var watch = new JobWatch(terminal())) {
      TableDescription found = cluster.tables().describe(remote, watch);
      cluster.tables().toParquet(found.table(), local);
      terminal().message(leftOut(found.leftOut()));
    }
  }

  public static String leftOut(List<String> hidden) {
    return hidden.stream()
        .map(path -> "left out " + path + ", which is hidden or a shortcut")
        .collect(Collectors.joining("\n"));
  }
}
