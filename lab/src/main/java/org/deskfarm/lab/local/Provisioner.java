package org.deskfarm.lab.local;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.deskfarm.core.env.Identity;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.lab.local.LocalCluster.Shape;
import org.deskfarm.net.Authority;
import org.deskfarm.net.Credentials;
import org.deskfarm.net.PeerConfig;
import org.deskfarm.net.Profile;

/** Writes a local cluster's keys and settings. Several commands may do so at once. */
final class Provisioner {
  /** How many other peers each one is told of. */
  private static final int CONTACTS = 32;

  private static final Identity OWNER = new Identity(Identity.Role.ADMIN, "admin");

  private final ClusterFolders layout;

  Provisioner(ClusterFolders layout) {
    this.layout = layout;
  }

  Plan plan() throws IOException {
    if (!Files.exists(layout.plan())) {
      throw new IOException("there is no local cluster in " + layout.root());
    }
    return Plan.read(layout.plan());
  }

  /** Lays a new cluster out, or checks that the one in the folder has that many peers. */
  Plan establish(Shape shape) throws IOException {
    Files.createDirectories(layout.root());
    return locked(
        () -> {
          Plan plan = Files.exists(layout.plan()) ? plan() : create(shape.peers());
          if (plan.peers() != shape.peers()) {
            throw new IOException(
                "the cluster in %s has %d peers, not %d"
                    .formatted(layout.root(), plan.peers(), shape.peers()));
          }
          return save(
              new Plan(
                  shape.sites() > 0 ? shape.sites() : plan.sites(),
                  shape.floors() > 0 ? shape.floors() : plan.floors(),
                  shape.slots() > 0 ? shape.slots() : plan.slots(),
                  plan.addresses(),
                  plan.founded()));
        });
  }

  void markFounded() throws IOException {
    locked(() -> save(plan().asFounded()));
  }

  /** Moves those of the stopped peers whose address has been taken or changed. */
  Plan assignAddresses(List<Integer> stopped, Tuning tuning) throws IOException {
    return locked(
        () -> {
          Plan plan = plan();
          List<Contact> addresses = new ArrayList<>(plan.addresses());
          for (int peer : stopped) {
            Contact.Builder address = addresses.get(peer).toBuilder().setHost(tuning.host(peer));
            if (!Ports.isFree(address.getPort())) {
              address.setPort(Ports.pick(addresses));
            }
            addresses.set(peer, address.build());
          }
          return addresses.equals(plan.addresses()) ? plan : save(plan.withAddresses(addresses));
        });
  }

  /** Gives a stopped peer's folder its settings, and credentials if it is an empty disk. */
  void equip(int peer, Plan plan, Tuning tuning) throws IOException {
    Path disk = layout.disk(peer);
    Contact contact = plan.contact(peer);
    if (!Files.exists(disk.resolve(Credentials.FILE))) {
      Authority.read(layout.authority())
          .issue(new Identity(Identity.Role.PEER, contact.getName()))
          .write(disk);
    }
    String owner = Credentials.read(disk).identity().name();
    if (!owner.equals(contact.getName())) {
      throw new IOException(disk + " is a copy of peer " + owner + "'s disk; delete it first");
    }
    new PeerConfig(
            contact,
            contact.getHost(),
            "switch-" + peer,
            "machine-" + peer,
            plan.slots(),
            true,
            tuning.number(peer, "disk_allowance_bytes", 1_000_000_000_000L),
            tuning.number(peer, "disk_reserve_bytes", 1_000_000_000L),
            tuning.number(peer, "port_bits_per_second", 1_000_000_000L),
            tuning.number(peer, "trunk_bits_per_second", 20_000_000_000L),
            IntStream.range(0, plan.peers())
                .filter(other -> other != peer)
                .limit(CONTACTS)
                .mapToObj(plan::contact)
                .toList(),
            peer == 0 && !plan.founded())
        .write(disk);
  }

  private Plan create(int peers) throws IOException {
    for (Path own : List.of(layout.profile(), layout.disk(0))) {
      if (Files.exists(own)) {
        throw new IOException(own + " exists, but is not part of a local cluster");
      }
    }
    Authority.create().write(layout.authority());
    List<Contact> addresses = new ArrayList<>();
    for (int peer = 0; peer < peers; peer++) {
      addresses.add(
          Contact.newBuilder()
              .setName(Integer.toString(peer))
              .setHost(Tuning.LOOPBACK)
              .setPort(Ports.pick(addresses))
              .build());
    }
    int slots = Math.clamp(Runtime.getRuntime().availableProcessors() / peers, 1, 4);
    return new Plan(1, 2, slots, addresses, false);
  }

  private Plan save(Plan plan) throws IOException {
    plan.write(layout.plan());
    Credentials credentials =
        Files.exists(layout.profile())
            ? Profile.read(layout.profile()).credentials()
            : Authority.read(layout.authority()).issue(OWNER);
    new Profile(credentials, plan.addresses()).write(layout.profile());
    return plan;
  }

  private interface Change {
    Plan make() throws IOException;
  }

  /** A file lock keeps other processes out, but not this one's threads. */
  private Plan locked(Change change) throws IOException {
    synchronized (Provisioner.class) {
      try (var file = FileChannel.open(layout.lock(), CREATE, WRITE);
          var _ = file.lock()) {
        return change.make();
      }
    }
  }
}
