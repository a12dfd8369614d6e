package org.deskfarm.cli.files;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.deskfarm.cli.command.ExitStatus;
import org.deskfarm.cli.command.Subcommand;
import org.deskfarm.cli.jobs.JobText;
import org.deskfarm.cli.sql.Statements;
import org.deskfarm.cli.text.Causes;
import org.deskfarm.cli.text.Units;
import org.deskfarm.client.Cluster;
import org.deskfarm.client.Jobs;
import org.deskfarm.client.Progress;
import org.deskfarm.client.s3.S3Folder;
import org.deskfarm.client.sync.LocalFolder;
import org.deskfarm.client.sync.SyncOptions;
import org.deskfarm.client.sync.SyncSource;
import org.deskfarm.client.sync.SyncTally;
import org.deskfarm.client.sync.SyncUnit;
import org.deskfarm.client.sync.TableSync;
import org.deskfarm.client.table.TableLoader;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.format.wire.TextOptions;
import org.deskfarm.sql.plan.QueryPlanner;
import org.deskfarm.sql.run.DuckDbDatabase;
import org.deskfarm.sql.run.DuckDbLibrary;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code deskfarm sync}. */
@Command(
    name = "sync",
    description = {
      "Store what is new or changed in a folder or an S3 bucket.",
      "It commits as it goes, and each day appears whole. If it is interrupted, run it again.",
      "S3's address and keys come from AWS_ENDPOINT_URL, AWS_ACCESS_KEY_ID and the like."
    })
public final class SyncCommand extends Subcommand implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "SOURCE", description = "A folder, or s3://BUCKET/PREFIX.")
  private String source = "";

  @Parameters(
      index = "1",
      paramLabel = "REMOTE",
      description = "The folder that gets its files, or the table that gets their rows.")
  private String remote = "";

  @Option(names = "--delete", description = "Move files that SOURCE lacks to the trash.")
  private boolean delete;

  @Option(
      names = "--mounted",
      paramLabel = "FOLDER",
      description = "Trust this folder of SOURCE, or all with `.`, though it looks unmounted.")
  private List<String> mounted = new ArrayList<>();

  @Option(
      names = "--marker",
      paramLabel = "FILE",
      description =
          "Do nothing unless SOURCE has this file, which you keep on a share to show that it is"
              + " mounted. May be repeated.")
  private List<String> markers = new ArrayList<>();

  @Option(
      names = "--keep-both",
      description = "Store a day's new or changed files, though SOURCE lacks a stored one of it.")
  private boolean keepBoth;

  @Option(
      names = "--whole-days",
      description =
          "Refuse a day of SOURCE that lacks one of its stored files, even if it gains none.")
  private boolean wholeDays;

  @Option(
      names = "--part",
      paramLabel = "K/N",
      description = "Do only the Kth of N shares, while other PCs do the rest.")
  private String part = "1/1";

  @Option(
      names = "--together",
      paramLabel = "days|folders|all|none",
      description =
          "What must appear in one step. Default: days, which are the files whose paths have the"
              + " same date, or have none. With folders, undated files go with their folder in"
              + " SOURCE.")
  private SyncUnit together = SyncUnit.DAYS;

  @Option(
      names = "--unended",
      description =
          "Take text to be whole, though it ends with no line break, in quotes or in zero bytes.")
  private boolean unended;

  @Option(
      names = "--settle",
      paramLabel = "TIME",
      description = "Store no file, and no day, that changes within this time. Default: 2s.")
  private Duration settle = Duration.ofSeconds(2);

  @Option(names = "--verify", description = "Compare every file's bytes, whatever its times say.")
  private boolean verify;

  @Option(
      names = "--reload",
      description =
          "In a table, replace the rows of a file that has changed. Corrections to them are lost.")
  private boolean reload;

  @Mixin private StoringOptions storing = new StoringOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    require(!source.isEmpty(), "SOURCE is empty");
    var options =
        checked(
            () ->
                new SyncOptions(
                    storing.checked(true),
                    missing(),
                    inSource("--mounted", mounted),
                    inSource("--marker", markers),
                    verify,
                    unended,
                    together,
                    SyncOptions.Part.parse(part),
                    settle));
    require(
        together != SyncUnit.ALL || options.part().of() == 1,
        "with --together all, one PC must do all parts");
    SyncSource from =
        source.startsWith(S3Folder.SCHEME)
            ? checked(() -> new S3Folder(source, System.getenv()))
            : new LocalFolder(Path.of(source), storing.links);
    try (Cluster cluster = connect();
        var progress = new TransferProgress(terminal(), "sync")) {
      boolean intoTable = cluster.statements().isTable(remote);
      require(intoTable || !reload, "--reload is for a table, and " + remote + " is none");
      SyncTally tally =
          intoTable
              ? load(cluster, from, options, progress)
              : cluster.store().sync(from, remote, options).run(progress, this::tell);
      tally.lostOptions.forEach(
          (lost, names) -> names.forEach(name -> terminal().message(name + " has lost " + lost)));
      tally.skippedLinks.forEach(link -> terminal().message("skipped the link " + link));
      if (!tally.leftOut.isEmpty()) {
        terminal().message(GetCommand.leftOut(tally.leftOut));
      }
      StoringOptions.tell(terminal(), tally.emptyRows);
      terminal()
          .message(
              "sync "
                  + remote
                  + ": "
                  + describe(tally)
                  + (intoTable ? "; " + JobText.changed(tally.changedRows, tally.barredRows) : ""));
      return tally.faults == 0 ? ExitStatus.DONE : ExitStatus.FAILED;
    }
  }

  private SyncTally load(Cluster cluster, SyncSource from, SyncOptions options, Progress progress)
      throws IOException, InterruptedException {
    TextOptions given =
        Objects.requireNonNullElse(
            options.put().readings().given(), TextOptions.getDefaultInstance());
    if (delete || wholeDays || given.getTypesCount() + given.getIndexColumnsCount() > 0) {
      throw new IOException(
          remote
              + " is a table, so --delete, --whole-days, --types and --index don't apply. It has"
              + " its own types, and DELETE removes rows");
    }
    SubmitJob job = Jobs.newSubmit("sync " + remote).build();
    try (var planner = new QueryPlanner(new DuckDbDatabase(DuckDbLibrary.load()))) {
      return Statements.run(
          terminal(),
          cluster.jobs(),
          job,
          watch -> {
            TableLoader loader = cluster.statements().loader(planner, remote, job, watch);
            return new TableSync(
                    cluster.store(), cluster.names(), loader, from, remote, options, this::tell)
                .run(reload, progress);
          });
    }
  }

  private void tell(IOException fault) {
    terminal().message("deskfarm: " + Causes.of(fault));
  }

  private SyncOptions.Missing missing() {
    require(
        Stream.of(delete, wholeDays, keepBoth).filter(given -> given).count() < 2,
        "give only one of --delete, --whole-days and --keep-both");
    if (delete) {
      return SyncOptions.Missing.DELETE;
    } else if (keepBoth) {
      return SyncOptions.Missing.KEEP_BOTH;
    }
    return wholeDays ? SyncOptions.Missing.KEEP_WHOLE_DAYS : SyncOptions.Missing.KEEP;
  }

  private Set<String> inSource(String option, List<String> names) {
    require(!names.contains(""), option + " is empty");
    return names.stream()
        .map(name -> Path.of(name).normalize().toString().replace(File.separatorChar, '/'))
        .collect(Collectors.toSet());
  }

  private static String describe(SyncTally tally) {
    return "stored "
        + Units.count(tally.stored, "file")
        + ", "
        + Units.bytes(tally.storedBytes)
        + (tally.resumedBytes == 0
            ? ""
            : "; " + Units.bytes(tally.resumedBytes) + " had already arrived")
        + remark(tally.unchanged, "unchanged")
        + remark(tally.removed, "moved to the trash")
        + remark(tally.onlyStored, "only in the store")
        + remark(
            tally.undatedElsewhere,
            "with no date left to one other part (--together folders shares them out)")
        + remark(tally.faults, "failed")
        + remark(tally.heldBack, "left to be stored or removed once that is mended");
  }

  private static String remark(long files, String what) {
    return files == 0 ? "" : "; " + Units.count(files, "file") + " " + what;
  }
}
