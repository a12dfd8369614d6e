package org.deskfarm.cli.files;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.io.IOException;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import org.deskfarm.cli.command.JsonOption;
import org.deskfarm.cli.command.Subcommand;
import org.deskfarm.cli.text.TextTable;
import org.deskfarm.cli.text.Units;
import org.deskfarm.client.Cluster;
import org.deskfarm.format.wire.FolderSnapshot;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code deskfarm snapshot}. */
@Command(
    name = "snapshot",
    description = "Keep a file or folder as it is now, to be read as REMOTE@NAME.")
public final class SnapshotCommand extends Subcommand {
  @Command(name = "create", description = "Make a snapshot. It copies no data.")
  void create(
      @Parameters(paramLabel = "REMOTE") String remote,
      @Parameters(paramLabel = "NAME") String name)
      throws IOException, InterruptedException {
    try (Cluster cluster = connect()) {
      cluster.names().createSnapshot(remote, name);
    }
  }

  @Command(name = "list", description = "List the snapshots of a path, and of all below it.")
  void list(
      @Parameters(paramLabel = "REMOTE", arity = "0..1", defaultValue = "/") String remote,
      @Mixin JsonOption format)
      throws IOException, InterruptedException {
    try (Cluster cluster = connect()) {
      List<FolderSnapshot> snapshots = cluster.names().snapshots(remote);
      format.print(
          terminal(),
          () -> JsonOption.array(snapshots, SnapshotCommand::json),
          () -> table(snapshots));
    }
  }

  @Command(
      name = "restore",
      description = "Give a path its snapshot's files again. What it has now goes to the trash.")
  void restore(
      @Parameters(paramLabel = "REMOTE") String remote,
      @Parameters(paramLabel = "NAME") String name)
      throws IOException, InterruptedException {
    try (Cluster cluster = connect()) {
      terminal().notice(cluster.names().restoreSnapshot(remote, name));
    }
  }

  @Command(name = "remove", description = "End a snapshot. What only it has kept is gone for good.")
  void remove(
      @Parameters(paramLabel = "REMOTE") String remote,
      @Parameters(paramLabel = "NAME") String name)
      throws IOException, InterruptedException {
    try (Cluster cluster = connect()) {
      cluster.names().removeSnapshot(remote, name);
    }
  }

  private static JsonElement json(FolderSnapshot snapshot) {
    var json = new JsonObject();
    json.addProperty("path", snapshot.getPath());
    json.addProperty("name", snapshot.getName());
    json.addProperty("size", snapshot.getSize());
    json.addProperty("owner", snapshot.getOwner());
    json.addProperty("created", Instant.ofEpochMilli(snapshot.getCreatedMillis()).toString());
    json.addProperty("version", HexFormat.of().toHexDigits(snapshot.getVersion()));
    return json;
  }

  private static TextTable table(List<FolderSnapshot> snapshots) {
    var table = new TextTable("lrlll");
    for (FolderSnapshot snapshot : snapshots) {
      table.row(
          HexFormat.of().toHexDigits(snapshot.getVersion()),
          Units.bytes(snapshot.getSize()),
          snapshot.getOwner(),
          Units.date(snapshot.getCreatedMillis()),
          snapshot.getPath() + "@" + snapshot.getName());
    }
    return table;
  }
}
