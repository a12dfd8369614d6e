package org.deskfarm.cli.office;

import com.google.gson.JsonObject;
import java.time.Instant;
import org.deskfarm.cli.command.JsonOption;
import org.deskfarm.core.quorum.log.QuorumStatus;
import org.deskfarm.format.policy.OfficePolicy;
import org.deskfarm.format.topology.Floors;
import org.deskfarm.format.topology.Tier;
import org.deskfarm.format.wire.ClusterStatus;
import org.deskfarm.format.wire.CommittedOutput;
import org.deskfarm.format.wire.PeerStatus;
import org.deskfarm.format.wire.Presence;
import org.deskfarm.format.wire.QuarantinedPeer;

/** The cluster, described for scripts, which depend on these names. */
public final class StatusJson {
  private StatusJson() {}

  public static JsonObject of(ClusterStatus status) {
    var json = new JsonObject();
    json.addProperty("quorum", true);
    json.addProperty("peers_present", StatusText.running(status).size());
    json.addProperty("peers_uncallable", StatusText.count(status, Presence.UNCALLABLE));
    json.addProperty("peers_away", StatusText.count(status, Presence.AWAY));
    json.addProperty("peers_lost", StatusText.count(status, Presence.LOST));
    json.addProperty("leader", status.getLeader());
    json.add("seats", JsonOption.strings(status.getSeatsList()));
    json.add("missing_seats", JsonOption.strings(StatusText.missingSeats(status)));
    json.add("failing_seats", JsonOption.strings(status.getRetiringSeatsList()));
    json.add("standbys", JsonOption.strings(status.getStandbysList()));
    json.addProperty("vital_floor", StatusText.vital(Tier.FLOOR, status).orElse(null));
    json.addProperty("vital_site", StatusText.vital(Tier.SITE, status).orElse(null));
    json.addProperty("repair_bytes", status.getRepairBytes());
    json.addProperty("repair_backlog", status.getRepairBacklog());
    json.addProperty("objects", status.getObjects());
    json.addProperty("release", status.getRelease());
    json.addProperty("paused", new OfficePolicy(status.getPolicy()).paused());
    json.addProperty("running_jobs", status.getRunningJobs());
    json.add("quarantined", JsonOption.array(status.getQuarantinedList(), StatusJson::of));
    json.add("peers", JsonOption.array(status.getPeersList(), StatusJson::of));
    return json;
  }

  /** With no leader, only the seats can be counted. */
  public static JsonObject of(QuorumStatus roll) {
    var json = new JsonObject();
    json.addProperty("quorum", false);
    json.addProperty("peers_present", roll.seats().size() - roll.missing().size());
    json.addProperty("peers_away", roll.missing().size());
    json.add("leader", null);
    json.addProperty("busy_leader", roll.leader().isEmpty() ? null : roll.leader());
    json.add("seats", JsonOption.strings(roll.seats()));
    json.add("missing_seats", JsonOption.strings(roll.missing()));
    var reasons = new JsonObject();
    roll.reasons().forEach(reasons::addProperty);
    json.add("not_voting", reasons);
    json.add("repair_bytes", null);
    return json;
  }

  private static JsonObject of(PeerStatus peer) {
    var json = new JsonObject();
    json.addProperty("name", StatusText.name(peer));
    json.addProperty("state", StatusText.state(peer));
    json.addProperty("draining", peer.getInfo().getDraining());
    json.addProperty("release", peer.getInfo().getRelease().getVersion());
    json.add("installed_releases", JsonOption.strings(peer.getInfo().getInstalledReleasesList()));
    json.addProperty("removed", peer.getRemoved());
    json.addProperty("site", Tier.SITE.of(peer.getInfo()));
    json.addProperty("floor", Floors.name(peer.getInfo().getContact().getFloor()));
    json.addProperty("slots", peer.getInfo().getSlots());
    json.addProperty(
        "task_memory_bytes",
        peer.getInfo().hasTaskMemoryBytes()
            ? Long.valueOf(peer.getInfo().getTaskMemoryBytes())
            : null);
    json.addProperty("running_attempts", peer.getRunningAttempts());
    json.addProperty("used_bytes", peer.getDisk().getUsedBytes());
    json.addProperty("free_bytes", peer.getDisk().getFreeBytes());
    return json;
  }

  private static JsonObject of(QuarantinedPeer peer) {
    var json = new JsonObject();
    json.addProperty("name", peer.getPeer());
    json.addProperty("reason", peer.getReason());
    json.addProperty("since", Instant.ofEpochMilli(peer.getSinceMillis()).toString());
    json.add("outputs", JsonOption.array(peer.getOutputsList(), StatusJson::of));
    json.addProperty("outputs_incomplete", peer.getOutputsIncomplete());
    return json;
  }

  private static JsonObject of(CommittedOutput output) {
    var json = new JsonObject();
    json.addProperty("job", output.getJob());
    json.addProperty("path", output.getPath());
    return json;
  }
}
