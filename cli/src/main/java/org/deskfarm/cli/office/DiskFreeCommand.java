package org.deskfarm.cli.office;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.deskfarm.cli.command.ExitStatus;
import org.deskfarm.cli.command.JsonOption;
import org.deskfarm.cli.command.Subcommand;
import org.deskfarm.cli.text.TextTable;
import org.deskfarm.cli.text.Units;
import org.deskfarm.client.Cluster;
import org.deskfarm.format.topology.Tier;
import org.deskfarm.format.wire.ClusterStatus;
import org.deskfarm.format.wire.PeerStatus;
import org.deskfarm.format.wire.Presence;
import org.deskfarm.format.wire.UserUsage;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code deskfarm df}. */
@Command(name = "df", description = "Show the room used and left on each floor's present peers.")
public final class DiskFreeCommand extends Subcommand implements Callable<Integer> {
  @Option(
      names = "--by-user",
      description =
          "Show what each user has stored, and their quotas. Only administrators see others'.")
  private boolean byUser;

  @Mixin private JsonOption format = new JsonOption();

  private record Room(String floor, long present, long away, long used, long free) {
    static Room of(String floor, List<PeerStatus> peers) {
      return new Room(
          floor,
          peers.stream().filter(peer -> peer.getPresence() == Presence.PRESENT).count(),
          peers.stream().filter(peer -> peer.getPresence() == Presence.AWAY).count(),
          peers.stream().mapToLong(peer -> peer.getDisk().getUsedBytes()).sum(),
          peers.stream().mapToLong(peer -> peer.getDisk().getFreeBytes()).sum());
    }

    JsonObject json() {
      var json = new JsonObject();
      json.addProperty("peers_present", present);
      json.addProperty("peers_away", away);
      json.addProperty("used_bytes", used);
      json.addProperty("free_bytes", free);
      return json;
    }
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (Cluster cluster = connect()) {
      if (byUser) {
        List<UserUsage> users = cluster.names().usage();
        format.print(
            terminal(),
            () -> JsonOption.array(users, UsageReport::json),
            () -> UsageReport.table(users));
        return ExitStatus.DONE;
      }
      ClusterStatus status = cluster.status();
      long kept = status.getKeptStateBytes();
      List<PeerStatus> peers = status.getPeersList();
      Map<String, List<PeerStatus>> byFloor =
          peers.stream()
              .collect(
                  Collectors.groupingBy(
                      peer -> Tier.FLOOR.of(peer.getInfo()), TreeMap::new, Collectors.toList()));
      List<Room> floors =
          byFloor.entrySet().stream()
              .map(floor -> Room.of(floor.getKey(), floor.getValue()))
              .toList();
      Room total = Room.of("all", peers);
      format.print(
          terminal(),
          () -> json(floors, total, kept),
          () ->
              table(floors, total)
                  + (kept == 0
                      ? ""
                      : "Of that, kept state: "
                          + Units.bytes(kept)
                          + ", before copies and parity.\n"));
    }
    return ExitStatus.DONE;
  }

  private static JsonElement json(List<Room> floors, Room total, long keptBytes) {
    var byName = new JsonObject();
    floors.forEach(floor -> byName.add(floor.floor, floor.json()));
    JsonObject json = total.json();
    json.addProperty("kept_state_bytes", keptBytes);
    json.add("floors", byName);
    return json;
  }

  private static TextTable table(List<Room> floors, Room total) {
    var table = new TextTable("lrrrr");
    table.row("FLOOR", "PRESENT", "AWAY", "USED", "FREE");
    for (Room room : Stream.concat(floors.stream(), Stream.of(total)).toList()) {
      table.row(
          room.floor, room.present, room.away, Units.bytes(room.used), Units.bytes(room.free));
    }
    return table;
  }
}
