package org.deskfarm.cli.office;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.deskfarm.cli.command.JsonOption;
import org.deskfarm.cli.rights.ReadsCommand;
import org.deskfarm.cli.text.TextTable;
import org.deskfarm.cli.text.Units;
import org.deskfarm.core.env.Identity.Role;
import org.deskfarm.core.env.Refused;
import org.deskfarm.format.wire.RecordedChange;
import org.deskfarm.format.wire.Refusal.Reason;
import org.deskfarm.net.Profile;
import org.deskfarm.net.Tokens;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code deskfarm admin}. */
@Command(
    name = "admin",
    description =
        "Invite PCs, set their policy, see who changed or read what, switch releases, back up, or"
            + " recover the cluster.",
    subcommands = {
      PolicyCommand.class,
      ReadsCommand.class,
      SwitchCommand.class,
      BackupCommand.class,
      RestoreCommand.class,
      RecoverCommand.class
    })
public final class AdminCommand extends AccessCommand {
  @Command(name = "invite", description = "Print a token with which PCs can join. Keep it secret.")
  void invite(
      @Option(
              names = "--expires",
              paramLabel = "TIME",
              defaultValue = "24h",
              description = "Default: 24h.")
          Duration lifetime,
      @Option(
              names = "--uses",
              paramLabel = "N",
              defaultValue = "1",
              description = "How many PCs may join with it. Default: 1.")
          int uses,
      @Option(
              names = "--seats",
              negatable = true,
              description = "Its desktops may hold seats, and so every file's key. Default: no.")
          boolean seats,
      @Option(
              names = "--rejoin",
              description = "A re-imaged PC may take its old name, whose old key is revoked.")
          boolean rejoin)
      throws IOException, InterruptedException {
    require(uses > 0, "--uses must be at least 1");
    withAccess(
        access -> {
          Profile guest = access.invite(lifetime, uses, seats, rejoin);
          terminal().result(Tokens.encode(guest));
          terminal()
              .message(
                  "This is %s, for %s until %s. It gives %s."
                      .formatted(
                          guest.credentials().identity().name(),
                          Units.count(uses, "PC"),
                          Units.date(guest.credentials().expires().toEpochMilli()),
                          seats ? "desktops seats" : "no seats; --seats does"));
        });
  }

  @Command(name = "uninvite", description = "Cancel a token. PCs that joined with it stay.")
  void uninvite(
      @Parameters(paramLabel = "INVITATION", description = "As in `user list`.") String name)
      throws IOException, InterruptedException {
    withAccess(
        access -> {
          if (access.holders().stream()
              .noneMatch(
                  it -> it.getName().equals(name) && it.getRole().equals(Role.GUEST.name()))) {
            throw new Refused(
                Reason.NOT_FOUND,
                "no invitation is called "
                    + name
                    + "; see `user list`, or `user revoke` for a person");
          }
          access.revoke(name);
        });
  }

  @Command(name = "changes", description = "List the latest changes, and who asked for them.")
  void changes(@Mixin JsonOption format) throws IOException, InterruptedException {
    withAccess(
        access -> {
          List<RecordedChange> changes = access.changes();
          format.print(
              terminal(),
              () -> JsonOption.array(changes, AdminCommand::json),
              () -> table(changes));
        });
  }

  private static JsonElement json(RecordedChange change) {
    var json = new JsonObject();
    json.addProperty("time", Instant.ofEpochMilli(change.getTimeMillis()).toString());
    json.addProperty("who", change.getWho());
    json.addProperty("what", change.getWhat());
    json.addProperty("refused", change.getRefused());
    return json;
  }

  private static TextTable table(List<RecordedChange> changes) {
    var table = new TextTable("llll");
    table.row("TIME", "WHO", "RESULT", "WHAT");
    for (RecordedChange change : changes) {
      String result = change.getRefused() ? "refused" : "done";
      table.row(Units.date(change.getTimeMillis()), change.getWho(), result, change.getWhat());
    }
    return table;
  }
}
