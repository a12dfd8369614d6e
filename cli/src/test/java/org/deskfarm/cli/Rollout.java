package org.deskfarm.cli;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.deskfarm.client.Cluster;
import org.deskfarm.engine.process.Platform;
import org.deskfarm.format.wire.ClusterStatus;
import org.deskfarm.format.wire.PeerStatus;
import org.deskfarm.format.wire.Presence;
import org.deskfarm.net.PeerConfig;

/**
 * An office that is set up as an IT lead would: each PC has its own address, folder and process.
 */
final class Rollout implements AutoCloseable {
  final Path folder;
  private final Path launcher;
  private final Map<String, Deskfarm> running = new LinkedHashMap<>();
  private int addresses;

  Rollout(Path launcher, Path folder) {
    this.launcher = launcher;
    this.folder = folder;
  }

  /** Unpacks the release package in the folder, and returns its launcher. */
  static Path install(Path folder) throws Exception {
    Path root = Deskfarm.LAUNCHER.getParent();
    String version = System.getProperty("deskfarm.version");
    if (Boolean.getBoolean("quick")) {
      shell(folder, "'%s/packaging/assemble' %s".formatted(root, version));
    }
    Path opt = Files.createDirectories(folder.resolve("Program Files"));
    shell(opt, "tar xzf '%s'/target/deskfarm-%s-*.tar.gz".formatted(root, version));
    return opt.resolve("deskfarm-" + version).resolve("bin/deskfarm");
  }

  static void shell(Path where, String command) throws Exception {
    new Deskfarm(Path.of("/bin/sh"), where, Map.of(), "-c", command).await().expect(0);
  }

  void found(String name) throws Exception {
    ok(withPlace(name, "cluster", "init", "admin"));
    start(name);
    awaitPresent(1);
  }

  String invite(Object... options) throws Exception {
    return ok(Stream.concat(Stream.of("admin", "invite"), Stream.of(options)).toArray())
        .out()
        .strip();
  }

  Deskfarm.Result join(String name, String token, String kind) throws Exception {
    return run(withPlace(name, "peer", "join", token, kind));
  }

  void add(String name, String token, String kind) throws Exception {
    join(name, token, kind).expect(0);
    start(name);
  }

  Deskfarm start(String name) throws IOException {
    return start(name, launcher);
  }

  Deskfarm start(String name, Path installed) throws IOException {
    // So that the other tests still run on a kernel without Landlock.
    if (!kernelConfines()) {
      Path settings = folder.resolve(name).resolve(PeerConfig.FILE);
      Files.writeString(
          settings, Files.readString(settings).replace("jobs = true", "jobs = false"));
    }
    Deskfarm peer = beginFrom(installed, "peer", "run", "--folder", name);
    running.put(name, peer);
    return peer;
  }

  static boolean kernelConfines() {
    return Platform.CURRENT.canBeHermetic();
  }

  Deskfarm process(String name) {
    return running.get(name);
  }

  void kill(String name) throws InterruptedException {
    Deskfarm peer = running.remove(name);
    peer.process.destroyForcibly().waitFor();
    PeerLogs.keep(Path.of(name).getFileName().toString(), peer.err);
  }

  /** Until that many are present, and the seats have spread to as many as they will. */
  void awaitPresent(int count) throws Exception {
    try (Cluster cluster = connect("admin/profile")) {
      Farm.eventually(
          count + " peers are present",
          () -> {
            ClusterStatus status = cluster.status();
            List<PeerStatus> present =
                status.getPeersList().stream()
                    .filter(peer -> peer.getPresence() == Presence.PRESENT)
                    .toList();
            long desktops =
                present.stream().filter(peer -> peer.getInfo().getMayHoldSeat()).count();
            return present.size() == count && status.getSeatsCount() >= (desktops < 3 ? 1 : 3);
          });
    }
  }

  /** One column of {@code peer list}, by peer. */
  Map<String, String> listed(String column, Object... filter) throws Exception {
    Map<String, String> values = new TreeMap<>();
    Object[] list = Stream.concat(Stream.of("peer", "list", "--json"), Stream.of(filter)).toArray();
    for (JsonElement peer : ok(list).json().getAsJsonArray()) {
      JsonObject fields = peer.getAsJsonObject();
      values.put(fields.get("name").getAsString(), fields.get(column).getAsString());
    }
    return values;
  }

  Cluster connect(String profile) throws IOException {
    return Cluster.connect(folder.resolve(profile), Duration.ofSeconds(60));
  }

  Deskfarm begin(Object... arguments) throws IOException {
    return beginFrom(launcher, arguments);
  }

  Deskfarm beginFrom(Path installed, Object... arguments) throws IOException {
    return new Deskfarm(
        installed, folder, Map.of("DESKFARM_PROFILE", "admin/profile", "JAVA_HOME", ""), arguments);
  }

  Deskfarm.Result run(Object... arguments) throws Exception {
    return begin(arguments).await();
  }

  Deskfarm.Result ok(Object... arguments) throws Exception {
    return run(arguments).expect(0);
  }

  /** Runs a command that must exit 1, and returns what it said. */
  String refused(Object... arguments) throws Exception {
    return run(arguments).expect(1).err();
  }

  Object[] withPlace(String name, Object... command) throws IOException {
    String host = "127.0.0." + (2 + addresses++);
    int port = ReservedPorts.on(host);
    String place =
        "--folder %s --name %s --host %s --listen %s --port %d --floor %d --switch %s --disk 2GB --slots 1 --no-owner"
            .formatted(name, name, host, host, port, addresses % 2, name);
    return Stream.concat(Stream.of(command), Stream.of(place.split(" "))).toArray();
  }

  @Override
  public void close() throws InterruptedException {
    for (String name : List.copyOf(running.keySet())) {
      kill(name);
    }
  }
}
