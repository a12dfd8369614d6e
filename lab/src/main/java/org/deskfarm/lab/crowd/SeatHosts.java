package org.deskfarm.lab.crowd;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.deskfarm.core.env.Identity;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.net.Authority;
import org.deskfarm.net.PeerConfig;
import org.deskfarm.peer.Peer;

/** The real peer processes that hold the seats. They have no slots, and no room for objects. */
final class SeatHosts implements AutoCloseable {
  static final int COUNT = 12;
  static final long PORT_BITS_PER_SECOND = 1_000_000_000;
  static final long TRUNK_BITS_PER_SECOND = 20_000_000_000L;

  final List<Contact> contacts =
      IntStream.range(0, COUNT)
          .mapToObj(number -> contact(ProcessHandle.current(), "host" + number, number))
          .toList();
  private final Path launcher;
  private final Path root;
  private final List<String> cores;
  private final Map<String, Process> processes = new ConcurrentHashMap<>();

  /** Unless {@code cores} is empty, each host may use only one of them. */
  SeatHosts(Path launcher, Path root, Authority authority, List<String> cores)
      throws IOException, InterruptedException {
    this.launcher = launcher;
    this.root = root;
    this.cores = cores;
    for (Contact contact : contacts) {
      Path folder = root.resolve(contact.getName());
      authority.issue(new Identity(Identity.Role.PEER, contact.getName())).write(folder);
      if (contact.equals(contacts.getFirst())) {
        configure(contact, true);
        try (var _ = new Peer(folder, root, Peer.Limits.NONE)) {
          while (!Files.exists(folder.resolve("seat/log"))) {
            Thread.sleep(50);
          }
        }
      }
      configure(contact, false);
      start(contact.getName());
    }
  }

  /** Runs at the same time get different addresses, so that none calls another's peers. */
  static Contact contact(ProcessHandle run, String name, int number) {
    return Contact.newBuilder()
        .setName(name)
        .setHost("127." + (1 + run.pid() % 250) + "." + number / 250 + "." + (1 + number % 250))
        .setPort(9_900)
        .setFloor(Integer.toString(number % 2))
        .build();
  }

  private void configure(Contact contact, boolean founder) throws IOException {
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
            founder)
        .write(root.resolve(name));
    Files.writeString(root.resolve(name).resolve(PeerConfig.FILE), "owner=none\n", APPEND);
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
