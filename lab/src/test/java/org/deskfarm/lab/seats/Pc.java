package org.deskfarm.lab.seats;

import java.util.stream.Stream;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Link;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.env.Network;
import org.deskfarm.core.env.Releases;
import org.deskfarm.core.quorum.client.Directory;
import org.deskfarm.core.quorum.member.Seats;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Hello;
import org.deskfarm.format.wire.Message;
import org.deskfarm.format.wire.PeerInfo;
import org.deskfarm.format.wire.Release;
import org.deskfarm.format.wire.ReleaseSwitch;
import org.deskfarm.lab.sim.VirtualLoop;
import org.deskfarm.lab.sim.VirtualNetwork;
import org.deskfarm.lab.sim.VirtualSeatDisk;

/** A simulated peer that runs only {@link Seats}, and says hello to the leader twice a second. */
final class Pc {
  private final Office office;
  PeerInfo info;
  VirtualSeatDisk disk;
  VirtualLoop loop;
  VirtualNetwork.Port port;
  Tally tally;
  Directory directory;

  /** Whether it has the release that the office began with. */
  boolean hasFirstRelease = true;

  /** The later release that it has, if any. */
  Release installed;

  /** So many times, it is killed as it goes back a release, before it has saved its directory. */
  int killsOnGoingBack;

  private Seats seats;
  private ReleaseSwitch latestSwitch;

  Pc(Office office, PeerInfo info, VirtualSeatDisk disk) {
    this.office = office;
    this.info = info;
    this.disk = disk;
  }

  String name() {
    return info.getContact().getName();
  }

  boolean up() {
    return loop != null && !loop.dead();
  }

  void start() {
    if (up()) {
      return;
    }
    var own = new VirtualLoop(office.timeline);
    var network = office.network.attach(own, new Identity(Identity.Role.PEER, name()));
    var mount = disk.mount(own);
    directory = new Directory(own, network, mount.memory(), office.seeds);
    loop = own;
    port = network;
    seats =
        new Seats(
            own,
            network,
            info,
            mount,
            mount,
            () -> tally = new Tally(office, own, this::crash),
            directory);
    network.receiveWith(new Sceptic(directory), seats);
    network.listen(info.getContact());
    Directory known = directory;
    known.onLeader(_ -> greet(known, network));
    seats.onHandover(
        heard -> {
          latestSwitch = heard;
          switchOnceInstalled(own, heard, mount::saveDirectory);
        });
    own.execute(seats::start);
    own.execute(() -> beat(own, known, network));
  }

  void crash() {
    stop(true);
  }

  private void switchOnceInstalled(Loop own, ReleaseSwitch heard, Runnable saveDirectory) {
    if (!heard.equals(latestSwitch) || Releases.admits(heard, info.getRelease().getVersion())) {
      return;
    }
    Stream.of(hasFirstRelease ? Releases.own() : null, installed)
        .filter(release -> release != null && Releases.admits(heard, release.getVersion()))
        .findFirst()
        .ifPresentOrElse(
            release -> {
              // A real peer saves it as it makes way. Going forward must work without.
              if (Releases.isAfter(info.getRelease().getVersion(), release.getVersion())) {
                if (killsOnGoingBack > 0) {
                  killsOnGoingBack--;
                } else {
                  saveDirectory.run();
                }
              }
              crash();
              info = info.toBuilder().setRelease(release).build();
              office.timeline.after(500, this::start);
            },
            () -> own.after(1_000, () -> switchOnceInstalled(own, heard, saveDirectory)));
  }

  /** Nobody is told, as when the plug is pulled. */
  void cutPower() {
    stop(false);
  }

  void wipe() {
    crash();
    disk = office.newDisk(false);
  }

  void leave() {
    loop.execute(() -> seats.leave(this::crash));
  }

  void freezeFor(long millis) {
    VirtualLoop frozen = loop;
    frozen.freeze(office.timeline.random().nextBoolean());
    office.timeline.after(millis, frozen::thaw);
  }

  void moveTo(String host) {
    info = info.toBuilder().setContact(info.getContact().toBuilder().setHost(host)).build();
  }

  /** As on a real network, a laptop's word about the leader is not believed. */
  private final class Sceptic implements Network.Receiver {
    private final Directory directory;

    Sceptic(Directory directory) {
      this.directory = directory;
    }

    @Override
    public void receive(Link from, Message message) {
      if (!message.hasSeating()
          || office.laptops().stream().noneMatch(pc -> pc.name().equals(from.remote().name()))) {
        directory.receive(from, message);
      }
    }

    @Override
    public void broken(Link link) {
      directory.broken(link);
    }

    @Override
    public void found(Contact peer) {
      directory.found(peer);
    }
  }

  private void stop(boolean noticed) {
    if (up()) {
      loop.kill();
      port.close(noticed);
    }
  }

  private void beat(Loop own, Directory directory, Network network) {
    directory.heirs.tick();
    directory.check();
    greet(directory, network);
    own.after(500, () -> beat(own, directory, network));
  }

  private void greet(Directory directory, Network network) {
    Contact leader = directory.leader();
    if (leader != null) {
      var hello = Hello.newBuilder().setInfo(info).setSeen(directory.seen());
      network.to(leader).send(Message.newBuilder().setHello(hello).build());
    }
  }
}
