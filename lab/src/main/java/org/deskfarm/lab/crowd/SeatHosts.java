package org.deskfarm.lab.crowd;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.quorum.raft.StoredSeat;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Member;
import org.deskfarm.format.wire.Membership;
import org.deskfarm.net.Authority;
import org.deskfarm.net.Credentials;
import org.deskfarm.net.PeerConfig;
import org.deskfarm.peer.seat.Bookmark;
import org.deskfarm.peer.seat.SeatFiles;

/** The real peer processes that hold the seats. They have no slots, and no room for objects. */
final class SeatHosts implements AutoCloseable {
  static final int MOST = 12;
  static final long PORT_BITS_PER_SECOND = 1_000_000_000;
  static final long TRUNK_BITS_PER_SECOND = 20_000_000_000L;

  final List<Contact> contacts;
  private final Path launcher;
  private final Path root;
  private final List<String> cores;
  private final Map<String, Process> processes = new ConcurrentHashMap<>();

  /**
   * Unless {@code cores} is empty, each host may use only one of them. The seats begin with this
   * state.
   */
  SeatHosts(
      Path launcher,
      Path root,
      Authority authority,
      List<String> cores,
      List<Contact> contacts,
      List<ByteString> state)
      throws IOException {
    this.contacts = contacts;
    this.launcher = launcher;
    this.root = root;
    this.cores = cores;
    for (Contact contact : contacts) {
      Path folder = root.resolve(contact.getName());
      Credentials credentials =
          authority.issue(new Identity(Identity.Role.PEER, contact.getName()));
      credentials.write(folder);
      if (contacts.indexOf(contact) < seats()) {
        found(contact, credentials, state);
      }
      configure(contact);
    }
    for (Contact contact : contacts) {
      start(contact.getName());
    }
  }

  /** Runs at the same time get different addresses, so that none calls another's peers. */
  static Contact.Builder contact(Path run, String name, int number) {
    return Contact.newBuilder()
        .setName(name)
        .setHost(
            "127."
                + (1 + Math.floorMod(run.hashCode(), 250))
                + "."
                + number / 250
                + "."
                + (1 + number % 250))
        .setPort(9_900);
  }

  private void found(Contact host, Credentials credentials, List<ByteString> state)
      throws IOException {
    var bookmark = Bookmark.of(root, credentials.cluster(), host.getName());
    try (var log =
        new SeatFiles(root.resolve(host.getName(), "seat"), bookmark, Runnable::run, true)) {
      var _ = log.load();
      StoredSeat alone = StoredSeat.founding(1, member(host), state).at(host);
      var voters =
          Membership.newBuilder()
              .addAllVoters(contacts.stream().limit(seats()).map(this::member).toList());
      var head = alone.snapshot().toBuilder().setMembership(voters).build();
      log.replace(
          new StoredSeat(alone.charter(), alone.vote(), head, alone.parts(), List.of()).records());
      var synced = new CompletableFuture<Boolean>();
      log.sync(() -> synced.complete(true));
      var _ = synced.join();
    }
  }

  private Member member(Contact host) {
    return Member.newBuilder().setName(host.getName()).setId(1L + contacts.indexOf(host)).build();
  }

  int seats() {
    return contacts.size() < 9 ? 5 : 7;
  }

  private void configure(Contact contact) throws IOException {
    String name = contact.getName();
    new PeerConfig(
            contact,
            contact.getHost(),
            name,
            name,
            0,
            true,
            0,
            0,
            PORT_BITS_PER_SECOND,
            TRUNK_BITS_PER_SECOND,
            contacts,
            false)
        .write(root.resolve(name));
    Files.writeString(
        root.resolve(name).resolve(PeerConfig.FILE), "owner=none\ncompilers=both\n", APPEND);
  }

  void start(String name) throws IOException {
    // In a session of its own, it gets a fair share of a busy machine.
    var builder =
        new ProcessBuilder(
                "setsid",
                launcher.toString(),
                "peer",
                "run",
                "--folder",
                root.resolve(name).toString())
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(root.resolve(name + ".log").toFile()));
    builder.environment().put("CACHE_DIRECTORY", root.toString());
    builder.environment().merge("JAVA_TOOL_OPTIONS", HostLog.OPTIONS, String::concat);
    if (cores.isEmpty()) {
      // The JVM would size its thread pools for this machine, and not for a desktop.
      builder
          .environment()
          .merge("JAVA_TOOL_OPTIONS", " -XX:ActiveProcessorCount=4", String::concat);
    } else {
      int number = contacts.stream().map(Contact::getName).toList().indexOf(name);
      builder.command().addAll(0, List.of("taskset", "-c", cores.get(number % cores.size())));
    }
    processes.put(name, builder.start());
  }

  void kill(String name) throws InterruptedException {
    process(name).destroyForcibly().waitFor();
  }

  void freeze(String name) throws IOException, InterruptedException {
    new ProcessBuilder("bash", "-c", "kill -STOP " + process(name).pid()).start().waitFor();
  }

  double cpuSeconds(String name) {
    return process(name).info().totalCpuDuration().orElse(Duration.ZERO).toMillis() / 1e3;
  }

  /** For how long the thread on which the host decides has run, and has waited for a core. */
  record ThreadTime(long runningNanos, long waitingNanos) {}

  /** Gives zeros once the host has ended. */
  Supplier<ThreadTime> decidingThread(String name) throws IOException {
    try (Stream<Path> threads =
        Files.list(Path.of("/proc", Long.toString(process(name).pid()), "task"))) {
      Path figures =
          threads
              .filter(thread -> read(thread.resolve("comm")).equals("loop"))
              .findFirst()
              .orElseThrow()
              .resolve("schedstat");
      return () -> {
        String[] words = read(figures).split(" ", -1);
        return words.length < 2
            ? new ThreadTime(0, 0)
            : new ThreadTime(Long.parseLong(words[0]), Long.parseLong(words[1]));
      };
    }
  }

  private static String read(Path ofThread) {
    try {
      return Files.readString(ofThread).strip();
    } catch (IOException _) {
      return "";
    }
  }

  /** What the host logs from now on. */
  HostLog watch(String name) {
    return new HostLog(root.resolve(name + ".log"));
  }

  /** The most that any running host has had resident since this was last asked. */
  long peakMegabytes() throws IOException {
    long most = 0;
    for (Process process : processes.values()) {
      if (process.isAlive()) {
        Path folder = Path.of("/proc", Long.toString(process.pid()));
        for (String line : Files.readAllLines(folder.resolve("status"))) {
          if (line.startsWith("VmHWM")) {
            most = Math.max(most, Long.parseLong(line.replaceAll("\\D", "")) * 1024 / 1_000_000);
          }
        }
        Files.writeString(folder.resolve("clear_refs"), "5");
      }
    }
    return most;
  }

  @Override
  public void close() {
    processes.values().forEach(Process::destroyForcibly);
  }

  private Process process(String name) {
    return requireNonNull(processes.get(name));
  }
}
