package org.deskfarm.cli.office;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.deskfarm.cli.command.JsonOption;
import org.deskfarm.cli.text.Table;
import org.deskfarm.core.env.Identity.Role;
import org.deskfarm.format.wire.ClusterStatus;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Holder;
import org.deskfarm.format.wire.PeerInfo;
import org.deskfarm.format.wire.PeerStatus;

/** The answer to {@code peer list}. */
record PeerListing(ClusterStatus status, List<Holder> admitted) {
  JsonElement json() {
    return JsonOption.array(
        peers(),
        peer -> {
          var json = new JsonObject();
          fields(peer).forEach(json::addProperty);
          return json;
        });
  }

  Table table() {
    List<String> names = List.copyOf(fields(PeerStatus.getDefaultInstance()).keySet());
    var table = new Table("l".repeat(names.size()));
    table.row(names.stream().map(name -> name.toUpperCase(Locale.ROOT)).toArray());
    peers().forEach(peer -> table.row(fields(peer).values().toArray()));
    return table;
  }

  /** A PC that joined while its owner was at it has yet to report, and only its name is known. */
  private List<PeerStatus> peers() {
    Map<String, PeerStatus> peers = new TreeMap<>();
    status.getPeersList().forEach(peer -> peers.put(peer.getInfo().getContact().getName(), peer));
    for (Holder holder : admitted) {
      if (holder.getRole().equals(Role.PEER.name())) {
        var info =
            PeerInfo.newBuilder()
                .setContact(Contact.newBuilder().setName(holder.getName()))
                .setMayHoldSeat(holder.getMayHoldSeat());
        peers.putIfAbsent(holder.getName(), PeerStatus.newBuilder().setInfo(info).build());
      }
    }
    return List.copyOf(peers.values());
  }

  private Map<String, String> fields(PeerStatus peer) {
    PeerInfo info = peer.getInfo();
    Contact contact = info.getContact();
    Map<String, String> fields = new LinkedHashMap<>();
    fields.put("name", contact.getName());
    boolean reported = contact.getPort() != 0;
    String state = StatusText.quarantined(status, peer) ? "quarantined" : StatusText.state(peer);
    state = info.getDraining() ? "draining" : state;
    fields.put("state", reported ? state : "joined");
    fields.put("floor", contact.getFloor());
    fields.put("switch", info.getSwitchName());
    fields.put("address", reported ? contact.getHost() + ":" + contact.getPort() : "");
    fields.put("seat", seat(info));
    fields.put("version", info.getRelease().getVersion());
    return fields;
  }

  private String seat(PeerInfo info) {
    String name = info.getContact().getName();
    if (status.getLeader().equals(name)) {
      return "leader";
    } else if (status.getSeatsList().contains(name)) {
      return "seat";
    } else if (status.getStandbysList().contains(name)) {
      return "standby";
    }
    return info.getMayHoldSeat() ? "allowed" : "never";
  }
}
