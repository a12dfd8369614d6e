package org.deskfarm.lab.crowd;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.deskfarm.core.env.Identity;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.PeerInfo;
import org.deskfarm.net.Authority;
import org.deskfarm.net.EventLoop;

/** A process of {@link StandIn}s. It obeys {@link Note}s until its standard input ends. */
public final class Room {
  /** Each may come to have a socket to every host of a seat, and a process has 20,000 files. */
  static final int SIZE = 1_000;

  private static final int PORTS_PER_SWITCH = 48;

  private Room() {}

  /** Takes the authority's file, and the number of its first stand-in. */
  public static void main(String[] arguments) throws IOException {
    var authority = Authority.read(Path.of(arguments[0]));
    int first = Integer.parseInt(arguments[1]);
    ProcessHandle run = ProcessHandle.current().parent().orElseThrow();
    List<Contact> seed = List.of(SeatHosts.contact(run, "host0", 0));
    var loop = new EventLoop();
    List<StandIn> peers = new ArrayList<>();
    for (int number = first; number < first + SIZE; number++) {
      String name = StandIn.PREFIX + number;
      var info =
          PeerInfo.newBuilder()
              .setContact(SeatHosts.contact(run, name, SeatHosts.COUNT + number))
              .setDisk(StandIn.copyAt(number).getDisk())
              .setMachine(name)
              .setSwitchName(number % 2 + "-" + number / 2 / PORTS_PER_SWITCH)
              .setSlots(2)
              .setPortBitsPerSecond(SeatHosts.PORT_BITS_PER_SECOND)
              .setTrunkBitsPerSecond(SeatHosts.TRUNK_BITS_PER_SECOND);
      var credentials = authority.issue(new Identity(Identity.Role.PEER, name));
      peers.add(new StandIn(info.build(), credentials, loop));
    }
    System.out.println("ready");
    Note.readAll(
        new BufferedReader(new InputStreamReader(System.in, UTF_8)),
        note -> obey(note, peers.get(note.peer() - first), seed));
  }

  static void tell(Note note) {
    System.out.println(note.line());
  }

  private static void obey(Note note, StandIn peer, List<Contact> seed) {
    try {
      switch (note.kind()) {
        case START -> peer.start(seed);
        case CRASH -> peer.crash();
        case LOSE_AN_OBJECT -> peer.loseAnObject();
        case WRITE -> peer.receive(note.object(), note.size());
        case SESSION_BROKE, INVENTORY_LISTED -> throw new IllegalArgumentException(note.line());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
