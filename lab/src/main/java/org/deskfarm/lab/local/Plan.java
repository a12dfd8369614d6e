package org.deskfarm.lab.local;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.net.PrivateFiles;
import org.deskfarm.net.Settings;

/**
 * What a local cluster remembers of itself.
 *
 * @param addresses where each peer last listened, by its number
 * @param founded it has had a leader, so no peer may ever found it again
 */
record Plan(int floors, int slots, List<Contact> addresses, boolean founded) {
  static Plan read(Path file) throws IOException {
    Settings settings = Settings.read(file);
    return new Plan(
        (int) settings.number("floors", 1, LocalCluster.MAX_PEERS),
        (int) settings.number("slots", 1, LocalCluster.MAX_SLOTS),
        settings.contacts("addresses"),
        settings.flag("founded"));
  }

  void write(Path file) throws IOException {
    PrivateFiles.write(
        file,
        new Settings.Writer()
            .add("floors", floors)
            .add("slots", slots)
            .addContacts("addresses", addresses)
            .add("founded", founded)
            .toString());
  }

  int peers() {
    return addresses.size();
  }

  /** Floors count from 1, and each has an equal run of peers. */
  Contact contact(int peer) {
    return addresses.get(peer).toBuilder()
        .setFloor(Integer.toString(1 + peer * floors / peers()))
        .build();
  }

  Plan withAddresses(List<Contact> newAddresses) {
    return new Plan(floors, slots, List.copyOf(newAddresses), founded);
  }

  Plan asFounded() {
    return new Plan(floors, slots, addresses, true);
  }
}
