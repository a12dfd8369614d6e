package org.deskfarm.cli.office;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import org.deskfarm.cli.command.JsonOption;
import org.deskfarm.cli.text.TextTable;
import org.deskfarm.cli.text.Units;
import org.deskfarm.core.env.Identity.Role;
import org.deskfarm.format.topology.Floors;
import org.deskfarm.format.topology.Tier;
import org.deskfarm.format.wire.ClusterStatus;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Holder;
import org.deskfarm.format.wire.PeerInfo;
import org.deskfarm.format.wire.PeerStatus;

/** The answer to {@code peer list}. */
record PeerListing(ClusterStatus status, List<Row> rows) {
  enum State {
    PRESENT,
    AWAY,
    LOST,
    UNCALLABLE,
    DRAINING,
    QUARANTINED,
    JOINED,
    REMOVED;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** One PC. Only administrators are told of its invitation. */
  record Row(PeerStatus peer, State state, String invitation) {
    PeerInfo info() {
      return peer.getInfo();
    }

    String name() {
      return info().getContact().getName();
    }

    Optional<Instant> lastSeen() {
      long millis = peer.getSeenMillis();
      return millis == 0 ? Optional.empty() : Optional.of(Instant.ofEpochMilli(millis));
    }
  }

  static PeerListing of(ClusterStatus status, List<Holder> admitted, PeerFilter filter) {
    Map<String, Row> rows = new TreeMap<>();
    for (PeerStatus peer : status.getPeersList()) {
      rows.put(peer.getInfo().getContact().getName(), new Row(peer, state(status, peer), ""));
    }
    for (Holder holder : admitted) {
      if (holder.getRole().equals(Role.PEER.name())) {
        Row row = rows.getOrDefault(holder.getName(), unreported(holder));
        rows.put(holder.getName(), new Row(row.peer, row.state, holder.getInvitation()));
      }
    }
    return new PeerListing(
        status, rows.values().stream().filter(filter.at(Instant.now())).toList());
  }

  PeerListing unrevoked() {
    return new PeerListing(status, rows.stream().filter(row -> !row.peer.getRemoved()).toList());
  }

  JsonElement json() {
    return JsonOption.array(
        rows,
        row -> {
          var json = new JsonObject();
          fields(row, Instant::toString).forEach(json::addProperty);
          return json;
        });
  }

  TextTable table() {
    Function<Instant, String> date = time -> Units.date(time.toEpochMilli());
    var names = fields(unreported(Holder.getDefaultInstance()), date).keySet();
    var table = new TextTable("l".repeat(names.size()));
    table.row(names.stream().map(name -> name.toUpperCase(Locale.ROOT)).toArray());
    rows.forEach(row -> table.row(fields(row, date).values().toArray()));
    return table;
  }

  /** A PC that joined while its owner was at it has yet to report, and little of it is known. */
  private static Row unreported(Holder holder) {
    var info =
        PeerInfo.newBuilder()
            .setContact(Contact.newBuilder().setName(holder.getName()))
            .setMayHoldSeat(holder.getMayHoldSeat());
    // The generation of a name that was revoked can be ahead of the clock.
    long joined = Math.min(holder.getGeneration(), System.currentTimeMillis());
    var peer = PeerStatus.newBuilder().setInfo(info).setSeenMillis(joined);
    return new Row(peer.build(), State.JOINED, "");
  }

  private static State state(ClusterStatus status, PeerStatus peer) {
    if (peer.getRemoved()) {
      return State.REMOVED;
    } else if (peer.getInfo().getDraining()) {
      return State.DRAINING;
    }
    return StatusText.quarantined(status, peer)
        ? State.QUARANTINED
        : State.valueOf(peer.getPresence().name());
  }

  private Map<String, String> fields(Row row, Function<Instant, String> date) {
    PeerInfo info = row.info();
    Contact contact = info.getContact();
    Map<String, String> fields = new LinkedHashMap<>();
    fields.put("name", contact.getName());
    fields.put("state", row.state.toString());
    fields.put("floor", Floors.name(contact.getFloor()));
    fields.put("switch", info.getSwitchName());
    fields.put(
        "address", row.state == State.JOINED ? "" : contact.getHost() + ":" + contact.getPort());
    fields.put("seat", seat(row));
    fields.put("version", info.getRelease().getVersion());
    fields.put("last_seen", row.lastSeen().map(date).orElse(""));
    fields.put("invitation", row.invitation);
    fields.put("installed", String.join(",", info.getInstalledReleasesList()));
    fields.put("site", Tier.SITE.of(info));
    return fields;
  }

  private String seat(Row row) {
    String name = row.name();
    if (status.getLeader().equals(name)) {
      return "leader";
    } else if (status.getSeatsList().contains(name)) {
      return "seat";
    } else if (status.getStandbysList().contains(name)) {
      return "standby";
    }
    return row.info().getMayHoldSeat() && row.state != State.REMOVED ? "allowed" : "never";
  }
}
