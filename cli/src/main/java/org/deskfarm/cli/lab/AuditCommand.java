package org.deskfarm.cli.lab;

import static java.util.stream.Collectors.joining;
import static org.deskfarm.cli.text.Units.count;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.deskfarm.cli.command.ExitStatus;
import org.deskfarm.cli.command.Subcommand;
import org.deskfarm.cli.text.TextTable;
import org.deskfarm.engine.job.InvalidJobException;
import org.deskfarm.lab.audit.Audit;
import org.deskfarm.lab.local.LocalCluster;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code deskfarm audit}. */
@Command(
    name = "audit",
    description = {
      "Check that a cluster keeps its promises.",
      "Clients put, get, move, remove and run jobs at once, in a new folder of their own, and all"
          + " that they sent and got back is checked. Exits 1 if anything was wrong."
    })
public final class AuditCommand extends Subcommand implements Callable<Integer> {
  private static final int SHOWN = 20;

  @Option(
      names = "--peers",
      paramLabel = "N",
      description =
          "Start a cluster on this machine, and crash, freeze, cut off and wipe its peers."
              + " Otherwise the profile's cluster is used, and no fault is played.")
  private @Nullable Integer peers;

  @Option(names = "--time", paramLabel = "TIME", description = "How long to work. Default: 60s.")
  private Duration time = Duration.ofSeconds(60);

  @Option(names = "--seed", paramLabel = "N", description = "Draws calls and faults. Default: 1.")
  private long seed = 1;

  @Override
  public Integer call() throws IOException, InterruptedException, InvalidJobException {
    Integer size = peers;
    require(size == null || size >= 3, "--peers must be at least 3, to hold three copies");
    require(time.isPositive(), "--time must be more than 0");
    try (var temporary = new DemoCluster()) {
      LocalCluster victim = null;
      if (size != null) {
        victim = temporary.cluster;
        terminal().message("Starting " + size + " peers in " + temporary.folder);
        victim.up(checked(() -> new LocalCluster.Shape(size, 2, 2)));
      }
      Path profile = victim == null ? profile() : victim.profile();
      Audit.Verdict verdict =
          new Audit(profile, temporary.folder, terminal()::message).run(time, seed, victim);
      terminal().result(summary(verdict));
      if (verdict.violations().isEmpty()) {
        return ExitStatus.DONE;
      }
      for (var violation : verdict.violations().stream().limit(SHOWN).toList()) {
        terminal().result(violation);
      }
      temporary.keepFolder();
      terminal().message("history.txt and any peers' logs are kept in " + temporary.folder);
      return ExitStatus.FAILED;
    }
  }

  private static TextTable summary(Audit.Verdict verdict) {
    var table = new TextTable("ll");
    table.row("calls", verdict.operations() + ", of which " + verdict.unanswered() + " unanswered");
    table.row("files", verdict.puts() + " put, " + verdict.reads() + " read back");
    table.row(
        "jobs",
        verdict.commits()
            + " committed, "
            + count(verdict.mapsRerun(), "finished map")
            + " run again");
    if (!verdict.faults().isEmpty()) {
      table.row(
          "faults",
          verdict.faults().entrySet().stream()
              .map(fault -> fault.getValue() + " " + fault.getKey())
              .collect(joining(", ")));
    }
    table.row("violations", Integer.toString(verdict.violations().size()));
    return table;
  }
}
