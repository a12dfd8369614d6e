package org.deskfarm.cli.sql;

import static java.util.stream.Collectors.joining;

import com.google.gson.JsonObject;
import java.io.IOException;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.deskfarm.cli.command.ExitStatus;
import org.deskfarm.cli.command.JsonOption;
import org.deskfarm.cli.command.Subcommand;
import org.deskfarm.cli.text.Units;
import org.deskfarm.client.Cluster;
import org.deskfarm.format.wire.ErasureReport;
import org.deskfarm.format.wire.Remainder;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code deskfarm table erasures}. */
@Command(
    name = "erasures",
    description = "List where a table's erased rows may remain. Exits 1 until that is nowhere.")
final class ErasuresCommand extends Subcommand implements Callable<Integer> {
  @Parameters(paramLabel = "TABLE")
  private String table = "";

  @Mixin private JsonOption format = new JsonOption();

  @Override
  public Integer call() throws IOException, InterruptedException {
    ErasureReport report;
    try (Cluster cluster = connect()) {
      report = cluster.names().erasures(table);
    }
    format.print(terminal(), () -> json(report), () -> text(report));
    return report.getRemaindersCount() == 0 ? ExitStatus.DONE : ExitStatus.FAILED;
  }

  private String text(ErasureReport report) {
    if (report.getRemaindersCount() == 0) {
      return report.getErasures() == 0
          ? "nothing has been erased from " + table
          : "nothing remains of %s from %s"
              .formatted(Units.count(report.getErasures(), "erasure"), table);
    }
    return report.getRemaindersList().stream().map(this::line).collect(joining("\n"))
        + (report.getUnlisted() == 0 ? "" : "\nand " + report.getUnlisted() + " more");
  }

  private String line(Remainder each) {
    String name = each.getName().isEmpty() ? "(hidden from you)" : each.getName();
    return switch (each.getKind()) {
      case VERSION ->
          "version %s: its owner can run `deskfarm table erase %s`, or remove it"
              .formatted(name, table);
      case KEPT_VERSION ->
          "snapshot %s: kept by --keep-in, until --release or its removal".formatted(name);
      case NAMESAKE ->
          "snapshot %s: it has something else under the table's name; remove it".formatted(name);
      case TRASH -> "trash %s: until it expires, or `deskfarm trash empty`".formatted(name);
      case OUTPUT -> "output %s: made from the table before an erasure; purge it".formatted(name);
      case STAGED_FILES ->
          "staged files %s: until their sync ends. If it was killed, purge them".formatted(name);
      case JOB ->
          "job %s: it has read the table before an erasure; `deskfarm job cancel` ends it"
              .formatted(name);
      case PARITY -> "parity: groups with purged chunks are yet to be rebuilt";
      case PC -> "PC %s: its disk has not been found clear since".formatted(name);
      case BACKUP -> "backup %s: until a later `deskfarm admin backup --prune`".formatted(name);
      case COPY ->
          "copy %s: it has the table's past, and erasures from the table pass it over; purge it"
              .formatted(name);
      case BEHIND ->
          "table %s: a copy of it has had an erasure that it lacks; erase those keys here too, and purge the copy"
              .formatted(name);
      case UNKNOWN ->
          "files %s: nothing shows where their rows came from; purge them".formatted(name);
      case RECOVERY ->
          "recovery: PCs may have more than it has found, until `deskfarm admin recover"
              + " --discard-unnamed`";
      case UNRECOGNIZED -> name;
    };
  }

  private static JsonObject json(ErasureReport report) {
    var json = new JsonObject();
    json.addProperty("erasures", report.getErasures());
    json.add("remaining", JsonOption.array(report.getRemaindersList(), ErasuresCommand::json));
    json.addProperty("unlisted", report.getUnlisted());
    return json;
  }

  private static JsonObject json(Remainder each) {
    var json = new JsonObject();
    json.addProperty("kind", each.getKind().name().toLowerCase(Locale.ROOT));
    json.addProperty("name", each.getName().isEmpty() ? null : each.getName());
    return json;
  }
}
