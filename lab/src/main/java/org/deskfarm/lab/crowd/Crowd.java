package org.deskfarm.lab.crowd;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintWriter;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.deskfarm.net.Authority;

/** Thousands of {@link StandIn}s, known by their numbers, in as many {@link Room}s as they need. */
final class Crowd {
  final int size;
  final Tallies tallies = new Tallies();
  private final List<PrintWriter> rooms = new ArrayList<>();
  private final BitSet running = new BitSet();

  Crowd(Authority authority, Path folder, int size, Workplace workplace) throws IOException {
    this.size = size;
    authority.write(folder.resolve(Authority.FILE));
    List<BufferedReader> answers = new ArrayList<>();
    for (int first = 0; first < size; first += Room.SIZE) {
      Process room =
          new ProcessBuilder(
                  "setsid",
                  ProcessHandle.current().info().command().orElseThrow(),
                  "--enable-native-access=ALL-UNNAMED",
                  "--sun-misc-unsafe-memory-access=allow",
                  "-XX:ActiveProcessorCount=2",
                  "-XX:+UseCompactObjectHeaders",
                  // Ten optimising compilers would take the cores that the seats need.
                  "-XX:TieredStopAtLevel=1",
                  "-XX:+UseSerialGC",
                  "-XX:+UseTransparentHugePages",
                  "-Xms800m",
                  "-Xmn100m",
                  "-Xmx800m",
                  "-cp",
                  System.getProperty("java.class.path"),
                  Room.class.getName(),
                  folder.toString(),
                  Integer.toString(first),
                  workplace.name())
              .redirectError(Redirect.INHERIT)
              .start();
      rooms.add(new PrintWriter(room.outputWriter(UTF_8)));
      answers.add(room.inputReader(UTF_8));
    }
    for (BufferedReader pipe : answers) {
      if (pipe.readLine() == null) {
        throw new IOException("a process of stand-ins did not start");
      }
      Thread.ofPlatform().daemon().start(() -> listen(pipe));
    }
  }

  void start(int peer) {
    running.set(peer);
    tell(new Note(Note.Kind.START, peer));
  }

  void crash(int peer) {
    running.clear(peer);
    tell(new Note(Note.Kind.CRASH, peer));
  }

  int running() {
    return running.cardinality();
  }

  void tell(Note note) {
    PrintWriter room = rooms.get(note.peer() / Room.SIZE);
    room.println(note.line());
    room.flush();
  }

  private void listen(BufferedReader pipe) {
    pipe.lines().filter(line -> !tallies.addLine(line)).map(Note::parse).forEach(this::tell);
  }
}
