package org.deskfarm.cli.files;

import com.google.gson.JsonObject;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.deskfarm.cli.command.ExitStatus;
import org.deskfarm.cli.command.JsonOption;
import org.deskfarm.cli.command.Subcommand;
import org.deskfarm.cli.text.TextTable;
import org.deskfarm.client.Cluster;
import org.deskfarm.format.wire.FsckReport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code deskfarm fsck}. */
@Command(
    name = "fsck",
    description = {
      "Check that files have their copies and can be read.",
      "Exits 1 if anything is unreachable or corrupt."
    })
public final class FsckCommand extends Subcommand implements Callable<Integer> {
  @Parameters(arity = "0..1", paramLabel = "REMOTE", description = "Default: /")
  private String remote = "/";

  @Option(names = "--quick", description = "Only count copies; don't have their holders read them.")
  private boolean quick;

  @Mixin private JsonOption format = new JsonOption();

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (Cluster cluster = connect()) {
      FsckReport report = quick ? cluster.names().fsck(remote) : cluster.store().verify(remote);
      format.print(terminal(), () -> json(report), () -> text(report));
      boolean readable = report.getUnreachable() == 0 && report.getCorrupt() == 0;
      return readable ? ExitStatus.DONE : ExitStatus.FAILED;
    }
  }

  private static JsonObject json(FsckReport report) {
    var json = new JsonObject();
    json.addProperty("objects", report.getObjects());
    json.addProperty("under_replicated", report.getUnderReplicated());
    json.addProperty("unprotected", report.getUnprotected());
    json.addProperty("in_one_site", report.getInOneSite());
    json.addProperty("unreachable", report.getUnreachable());
    json.addProperty("corrupt", report.getCorrupt());
    json.addProperty("unnamed", report.getUnnamed());
    json.add("problems", JsonOption.strings(report.getProblemsList()));
    return json;
  }

  private static String text(FsckReport report) {
    var table = new TextTable("rl");
    table.row(report.getObjects(), "objects");
    table.row(
        report.getUnderReplicated(),
        "under-replicated (fewer than three copies, counting those on absent PCs)");
    table.row(report.getUnprotected(), "unprotected (waiting for parity)");
    if (report.getInOneSite() > 0) {
      table.row(report.getInOneSite(), "in one site (waiting for a copy in another)");
    }
    table.row(report.getUnreachable(), "unreachable (can't be read or rebuilt now)");
    table.row(report.getCorrupt(), "corrupt");
    return table + String.join("\n", report.getProblemsList());
  }
}
