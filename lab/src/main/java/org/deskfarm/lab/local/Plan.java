package org.deskfarm.lab.local;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.deskfarm.format.topology.Floors;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.net.PrivateFiles;
import org.deskfarm.net.Settings;

/**
 * What a local cluster remembers of itself.
 *
 * @param floors in each site
 * @param addresses where each peer last listened, by its number
 * @param founded it has had a leader, so no peer may ever found it again
 */
record Plan(int sites, int floors, int slots, List<Contact> addresses, boolean founded) {
  static Plan read(Path file) throws IOException {
    Settings settings = Settings.read(file);
    return new Plan(
        settings.has("sites") ? (int) settings.number("sites", 1, LocalCluster.MAX_PEERS) : 1,
        (int) settings.number("floors", 1, LocalCluster.MAX_PEERS),
        (int) settings.number("slots", 1, LocalCluster.MAX_SLOTS),
        settings.contacts("addresses"),
        settings.flag("founded"));
  }

  void write(Path file) throws IOException {
    PrivateFiles.write(
        file,
        new Settings.Writer()
            .add("sites", sites)
            .add("floors", floors)
            .add("slots", slots)
            .addContacts("addresses", addresses)
            .add("founded", founded)
            .toString());
  }

  int peers() {
    return addresses.size();
  }

  List<String> floorOfEach() {
    return IntStream.range(0, peers()).mapToObj(this::floorOf).toList();
  }

  /** Sites and the floors of each count from 1, and each floor has an equal run of peers. */
  private String floorOf(int peer) {
    int floor = peer * sites * floors / peers();
    return Floors.path(sites == 1 ? "" : "" + (1 + floor / floors), "" + (1 + floor % floors));
  }

  Contact contact(int peer) {
    return addresses.get(peer).toBuilder().setFloor(floorOf(peer)).build();
  }

  Plan withAddresses(List<Contact> newAddresses) {
    return new Plan(sites, floors, slots, List.copyOf(newAddresses), founded);
  }

  Plan asFounded() {
    return new Plan(sites, floors, slots, addresses, true);
  }
}
