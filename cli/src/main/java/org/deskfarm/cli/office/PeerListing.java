package org.deskfarm.cli.office;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.deskfarm.cli.command.JsonOption;
import org.deskfarm.cli.text.Table;
import org.deskfarm.format.wire.ClusterStatus;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.PeerInfo;
import org.deskfarm.format.wire.PeerStatus;

/** The answer to {@code peer list}. */
record PeerListing(ClusterStatus status) {
  JsonElement json() {
    return JsonOption.array(
        status.getPeersList(),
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
    status.getPeersList().forEach(peer -> table.row(fields(peer).values().toArray()));
    return table;
  }

  private Map<String, String> fields(PeerStatus peer) {
    PeerInfo info = peer.getInfo();
    Contact contact = info.getContact();
    Map<String, String> fields = new LinkedHashMap<>();
    fields.put("name", contact.getName());
    fields.put("state", info.getDraining() ? "draining" : StatusText.state(peer));
    fields.put("floor", contact.getFloor());
    fields.put("switch", info.getSwitchName());
    fields.put("address", contact.getHost() + ":" + contact.getPort());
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
