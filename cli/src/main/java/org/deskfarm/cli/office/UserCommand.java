package org.deskfarm.cli.office;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import org.deskfarm.cli.command.JsonOption;
import org.deskfarm.cli.jobs.Priority;
import org.deskfarm.cli.text.TextTable;
import org.deskfarm.cli.text.Units;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Identity.Role;
import org.deskfarm.core.store.state.Quotas;
import org.deskfarm.format.wire.Holder;
import org.deskfarm.format.wire.UserQuota;
import org.deskfarm.net.Profile;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code deskfarm user}. */
@Command(name = "user", description = "Add, list or revoke people, or set their priority or quota.")
public final class UserCommand extends AccessCommand {
  @Command(name = "add", description = "Write a profile, to be handed to that person alone.")
  void add(
      @Parameters(paramLabel = "NAME") String name,
      @Option(names = "--out", paramLabel = "FILE", description = "Default: NAME.profile.")
          @Nullable Path out,
      @Option(
              names = "--admin",
              description = "An administrator. Needs authority.pem beside your own profile.")
          boolean admin,
      @Option(names = "--monitor", description = "One who may only run `deskfarm metrics`.")
          boolean monitor)
      throws IOException, InterruptedException {
    require(Identity.NAME.matcher(name).matches(), "NAME is 1 to 64 letters, digits and . _ @ -");
    require(!(admin && monitor), "give either --admin or --monitor");
    Path file = out != null ? out : Path.of(name + ".profile");
    // Made first, so that a file which exists or can't be written doesn't cost the name.
    Files.createFile(file);
    try {
      withAccess(
          access -> {
            Profile profile = monitor ? access.addMonitor(name) : access.addUser(name, admin);
            try {
              profile.write(file);
            } catch (IOException unwritten) {
              // Nobody will ever have this key, and revoking it frees the name.
              access.revoke(name);
              throw unwritten;
            }
          });
    } finally {
      if (Files.size(file) == 0) {
        Files.delete(file);
      }
    }
    terminal().message("Wrote " + file + ". Whoever has it is " + name + ", so delete your copy.");
  }

  @Command(name = "revoke", description = "Shut someone out. Their files and running jobs stay.")
  void revoke(
      @Parameters(paramLabel = "NAME") String name,
      @Option(names = "--unlisted", description = "Even a name that a restore from backups forgot.")
          boolean unlisted)
      throws IOException, InterruptedException {
    withAccess(
        access -> {
          if (!access.revoke(name, unlisted)) {
            terminal()
                .message(
                    "No user named "
                        + name
                        + " was listed; check the spelling. The name is revoked all the same, since"
                        + " a recovery or restore may have forgotten it.");
          }
        });
  }

  @Command(name = "priority", description = "Set the highest priority that a user may give a job.")
  void priority(
      @Parameters(paramLabel = "NAME") String name,
      @Parameters(paramLabel = "P", converter = Priority.class) int priority)
      throws IOException, InterruptedException {
    withAccess(access -> access.grantPriority(name, priority));
  }

  @Command(name = "quota", description = "Set how much a user may store, as `ls` counts it.")
  void quota(
      @Parameters(paramLabel = "NAME") String name,
      @Parameters(
              paramLabel = "SIZE",
              description = "Or none; or default, which is as much as is left for all others.")
          String size)
      throws IOException, InterruptedException {
    var quota = UserQuota.newBuilder().setUser(name);
    if (!size.equals("default")) {
      quota.setBytes(size.equals("none") ? Quotas.NO_LIMIT : checked(() -> Units.parseBytes(size)));
    }
    withAccess(access -> access.setQuota(quota.build()));
  }

  @Command(name = "list", description = "List users, administrators and invitations.")
  void list(@Mixin JsonOption format) throws IOException, InterruptedException {
    withAccess(
        access -> {
          List<Holder> people =
              access.holders().stream()
                  .filter(holder -> !holder.getRole().equals(Role.PEER.name()))
                  .toList();
          format.print(
              terminal(), () -> JsonOption.array(people, UserCommand::json), () -> table(people));
        });
  }

  private static JsonElement json(Holder holder) {
    var json = new JsonObject();
    json.addProperty("name", holder.getName());
    json.addProperty("role", role(holder));
    boolean isUser = holder.getRole().equals(Role.USER.name());
    json.addProperty("highest_priority", isUser ? holder.getHighestPriority() : null);
    return json;
  }

  private static TextTable table(List<Holder> holders) {
    var table = new TextTable("lll");
    table.row("NAME", "ROLE", "LIMIT");
    for (Holder holder : holders) {
      String limit =
          holder.getExpiresMillis() == 0
              ? holder.getRole().equals(Role.USER.name())
                  ? "priority " + holder.getHighestPriority()
                  : "none"
              : Units.count(holder.getUsesLeft(), "more PC")
                  + " until "
                  + Units.date(holder.getExpiresMillis());
      table.row(holder.getName(), role(holder), limit);
    }
    return table;
  }

  private static String role(Holder holder) {
    return holder.getRole().toLowerCase(Locale.ROOT);
  }
}
