package org.deskfarm.cli.rights;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.deskfarm.cli.command.ExitStatus;
import org.deskfarm.cli.command.JsonOption;
import org.deskfarm.cli.command.Subcommand;
import org.deskfarm.cli.text.TextTable;
import org.deskfarm.client.Cluster;
import org.deskfarm.core.store.state.Principals;
import org.deskfarm.format.wire.HeldRight;
import org.deskfarm.format.wire.PrincipalSet;
import org.deskfarm.format.wire.RightsReport;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code deskfarm share}. */
@Command(
    name = "share",
    description = {
      "Let others read a file, or a folder and all that is in it.",
      "Without --with, show who can."
    })
public final class ShareCommand extends Subcommand implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "REMOTE", description = "A file or folder in the store.")
  private String remote = "";

  @Option(names = "--with", paramLabel = "NAME", description = "A user, a group or `everyone`.")
  private @Nullable String name;

  @Option(names = "--write", description = "They may also add, replace and remove files there.")
  private boolean write;

  @Mixin private JsonOption format = new JsonOption();

  @Override
  public Integer call() throws IOException, InterruptedException {
    require(name != null || !write, "--write needs --with NAME");
    require(name == null || !format.wanted(), "--json is for showing rights, without --with");
    try (Cluster cluster = connect()) {
      if (name != null) {
        terminal().notice(cluster.shares().share(remote, name, write));
      } else {
        RightsReport report = cluster.shares().rightsTo(remote);
        format.print(terminal(), () -> json(report), () -> table(report));
      }
    }
    return ExitStatus.DONE;
  }

  private static JsonElement json(RightsReport report) {
    var json = new JsonObject();
    json.addProperty("owner", report.getOwner());
    json.add("rights", JsonOption.array(report.getRightsList(), ShareCommand::json));
    return json;
  }

  private static JsonElement json(HeldRight right) {
    var json = new JsonObject();
    json.addProperty("name", Principals.name(right.getGrant().getPrincipal()));
    json.addProperty("write", right.getGrant().getWrite());
    json.addProperty("from", right.getPath());
    json.add("only", JsonOption.array(right.getOnlyList(), set -> JsonOption.strings(names(set))));
    return json;
  }

  private static TextTable table(RightsReport report) {
    var table = new TextTable("lll");
    table.row("NAME", "RIGHT", "FROM");
    for (HeldRight right : report.getRightsList()) {
      String principal = right.getGrant().getPrincipal();
      String given = right.getGrant().getWrite() ? "write" : "read";
      String only =
          right.getOnlyList().stream()
              .map(set -> ", if also " + String.join(" or ", names(set)))
              .collect(Collectors.joining());
      table.row(
          Principals.name(principal),
          principal.equals(report.getOwner()) ? "owner" : given + only,
          right.getPath());
    }
    return table;
  }

  private static List<String> names(PrincipalSet set) {
    return set.getPrincipalsList().stream().map(Principals::name).toList();
  }
}
