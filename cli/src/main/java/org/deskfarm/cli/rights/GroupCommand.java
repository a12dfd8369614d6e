package org.deskfarm.cli.rights;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.io.IOException;
import java.util.List;
import org.deskfarm.cli.command.JsonOption;
import org.deskfarm.cli.command.Subcommand;
import org.deskfarm.cli.text.TextTable;
import org.deskfarm.client.Cluster;
import org.deskfarm.format.wire.UserGroup;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code deskfarm group}. */
@Command(name = "group", description = "Keep groups of users, to share files with.")
public final class GroupCommand extends Subcommand {
  @Command(name = "add", description = "Add users to a group, which is made if it is new.")
  void add(
      @Parameters(index = "0", paramLabel = "GROUP") String group,
      @Parameters(index = "1..*", arity = "1..*", paramLabel = "USER") List<String> users)
      throws IOException, InterruptedException {
    try (Cluster cluster = connect()) {
      cluster.shares().addToGroup(group, users);
    }
  }

  @Command(
      name = "remove",
      description = "Take users out of a group. With none, end the group and its rights.")
  void remove(
      @Parameters(index = "0", paramLabel = "GROUP") String group,
      @Parameters(index = "1..*", arity = "0..*", paramLabel = "USER") @Nullable List<String> users)
      throws IOException, InterruptedException {
    try (Cluster cluster = connect()) {
      cluster.shares().removeFromGroup(group, users == null ? List.of() : users);
    }
  }

  @Command(name = "list", description = "List the groups and their members.")
  void list(@Mixin JsonOption format) throws IOException, InterruptedException {
    try (Cluster cluster = connect()) {
      List<UserGroup> groups = cluster.shares().groups();
      format.print(
          terminal(), () -> JsonOption.array(groups, GroupCommand::json), () -> table(groups));
    }
  }

  private static JsonElement json(UserGroup group) {
    var json = new JsonObject();
    json.addProperty("name", group.getName());
    json.add("members", JsonOption.strings(group.getMembersList()));
    return json;
  }

  private static TextTable table(List<UserGroup> groups) {
    var table = new TextTable("ll");
    table.row("GROUP", "MEMBERS");
    groups.forEach(group -> table.row(group.getName(), String.join(" ", group.getMembersList())));
    return table;
  }
}
