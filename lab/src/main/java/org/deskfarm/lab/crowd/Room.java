package org.deskfarm.lab.crowd;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Loop;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.net.Authority;
import org.deskfarm.net.EventLoop;

/** A process of {@link StandIn}s. It obeys {@link Note}s until its standard input ends. */
public final class Room {
  /**
   * Each may come to have sockets to the seats and to dozens of others, and a process has 20,000
   * files.
   */
  static final int SIZE = 500;

  private static final long TELLING_MILLIS = 20;
  private static final PrintWriter OUT = new PrintWriter(System.out, false, UTF_8);
  private static final Tallies UNTOLD = new Tallies();

  private Room() {}

  /** Takes the run's folder, the number of its first stand-in, and their workplace. */
  public static void main(String[] arguments) throws IOException {
    Path folder = Path.of(arguments[0]);
    var authority = Authority.read(folder.resolve(Authority.FILE));
    int first = Integer.parseInt(arguments[1]);

    List<Contact> seed = List.of(SeatHosts.contact(folder, "host0", 0).build());
    var loop = new EventLoop();
    var workplace = Workplace.valueOf(arguments[2]);
    List<StandIn> peers = new ArrayList<>();
    for (int number = first; number < first + SIZE; number++) {
      String name = StandIn.PREFIX + number;
      var credentials = authority.issue(new Identity(Identity.Role.PEER, name));
      peers.add(new StandIn(workplace, workplace.describe(folder, number), credentials, loop));
      SeededHistory.fill(peers.getLast().objects, name, folder);
    }
    System.out.println("ready");
    loop.execute(() -> keepTelling(loop));
    new BufferedReader(new InputStreamReader(System.in, UTF_8))
        .lines()
        .map(Note::parse)
        .forEach(note -> obey(note, peers.get(note.peer() - first), seed));
  }

  static void tell(Note note) {
    OUT.println(note.line());
  }

  static void count(String what, long more) {
    UNTOLD.add(what, more);
  }

  private static void keepTelling(Loop loop) {
    UNTOLD.takeLines().forEach(OUT::println);
    OUT.flush();
    loop.after(TELLING_MILLIS, () -> keepTelling(loop));
  }

  private static void obey(Note note, StandIn peer, List<Contact> seed) {
    try {
      switch (note.kind()) {
        case START -> peer.start(seed);
        case CRASH -> peer.crash();
        case LOSE_AN_OBJECT -> peer.loseAnObject();
        case WRITE -> peer.receive(note.object(), note.size());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
