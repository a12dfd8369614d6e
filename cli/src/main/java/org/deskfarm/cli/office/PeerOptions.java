package org.deskfarm.cli.office;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.UnknownHostException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.deskfarm.cli.command.Size;
import org.deskfarm.cli.command.Subcommand;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Releases;
import org.deskfarm.format.topology.Floors;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Policy;
import org.deskfarm.format.wire.Subnet;
import org.deskfarm.net.PeerConfig;
import org.deskfarm.net.Settings;
import org.deskfarm.peer.Compilers;
import org.deskfarm.peer.Confinement;
import org.deskfarm.peer.release.ReleaseNote;
import org.deskfarm.peer.seat.SeatKeys;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What a PC says of itself when it founds or joins a cluster. */
final class PeerOptions {
  static final int DEFAULT_PORT = 7420;

  private static final long DISK_RESERVE_BYTES = 10_000_000_000L;
  private static final long PORT_BITS_PER_SECOND = 1_000_000_000L;
  private static final long TRUNK_BITS_PER_SECOND = 20_000_000_000L;

  private static final List<String> SET_BY_HAND =
      List.of(
          "machine",
          Compilers.SETTING,
          "disk_reserve_bytes",
          "port_bits_per_second",
          "trunk_bits_per_second",
          "owner_idle_seconds",
          "owner_command",
          "wake_command",
          SeatKeys.SETTING,
          "serve_while_busy",
          "memory_allowance_bytes");

  @Mixin final PeerFolder folder = new PeerFolder();

  @Option(
      names = "--site",
      paramLabel = "NAME",
      description = "Its building, in an office that has several.")
  private String site = "";

  @Option(
      names = "--floor",
      paramLabel = "NAME",
      description = "Its floor, unless the office's table of subnets has it.")
  private String floor = "";

  @Option(
      names = "--switch",
      paramLabel = "NAME",
      description = "The network switch that it is plugged into, likewise.")
  private String switchName = "";

  @Option(
      names = "--disk",
      paramLabel = "SIZE",
      description = "The most that it may store, such as 200GB. Only a witness may leave it out.")
  private @Nullable Size disk;

  @Option(names = "--name", paramLabel = "NAME", description = "Default: the PC's host name.")
  private @Nullable String name;

  @Option(
      names = "--host",
      paramLabel = "HOST",
      description =
          "The DNS name or address at which others reach it. Default: its address at each start.")
  private String host = "";

  @Option(names = "--port", paramLabel = "PORT", description = "Default: 7420.")
  private int port = DEFAULT_PORT;

  @Option(
      names = "--listen",
      paramLabel = "ADDRESS",
      description = "Default: all of its addresses.")
  private String listenHost = "0.0.0.0";

  @Option(
      names = "--slots",
      paramLabel = "N",
      description = "Tasks at once. Default: its cores but one.")
  private @Nullable Integer slots;

  @Option(names = "--no-owner", description = "Nobody works at it, so it never stands aside.")
  private boolean noOwner;

  @Option(
      names = "--seat-key-command",
      paramLabel = "COMMAND",
      description =
          "Prints the key, in 64 hex digits, that encrypts this PC's log if it has a seat.")
  private @Nullable String seatKeyCommand;

  /** It only votes, so it needs no disk and has no slots, and it is a floor of its own. */
  void beWitness(Subcommand command) {
    command.require(
        (disk == null || disk.bytes() == 0) && (slots == null || slots == 0),
        "a witness takes no --disk and no --slots");
    floor = floor.isBlank() ? "witness" : floor;
    switchName = switchName.isBlank() ? floor : switchName;
    disk = new Size(0);
    slots = 0;
    noOwner = true;
  }

  /** Takes the site, floor and switch that weren't given from the office's table. */
  void place(Subcommand command, Policy policy, List<Contact> peers) throws IOException {
    String address = PeerConfig.hostOf(host, peers);
    Subnet subnet = PeerConfig.subnetOf(address, policy).orElse(Subnet.getDefaultInstance());
    site = site.isEmpty() ? subnet.getSite() : site;
    floor = floor.isBlank() ? subnet.getFloor() : floor;
    switchName = switchName.isBlank() ? subnet.getSwitchName() : switchName;
    command.require(
        !floor.isBlank() && !switchName.isBlank(),
        "give --floor and --switch: the office has no table of subnets with " + address);
  }

  /** As {@link #check}, where there is no leader to ask for the office's table. */
  void checkWithPlace(Subcommand command) throws IOException {
    command.require(!floor.isBlank() && !switchName.isBlank(), "give --floor and --switch");
    check(command);
  }

  /** Finds what would stop the peer from starting, while nothing has yet been changed. */
  void check(Subcommand command) throws IOException {
    command.require(disk != null, "give --disk SIZE, the most that this PC may store");
    command.require(
        Identity.NAME.matcher(name()).matches(), "--name is 1 to 64 letters, digits and . _ @ -");
    command.require(host.matches("[^@,\\s]*"), "--host is not a host name or an address");
    var _ = command.checked(() -> Floors.path(site, floor));
    command.require(port >= 1 && port <= 0xFFFF, "--port goes from 1 to 65535");
    command.require(slots() >= 0 && slots() <= 1024, "--slots goes from 0 to 1024");
    if (seatKeyCommand != null) {
      var _ = SeatKeys.ask(seatKeyCommand);
    }
    folder.claim();
    try (var socket = new ServerSocket()) {
      socket.bind(new InetSocketAddress(listenHost, port));
    } catch (IOException e) {
      throw new IOException(
          "can't listen on " + listenHost + ":" + port + ": " + e.getMessage(), e);
    }
  }

  String name() throws IOException {
    return name != null ? name : hostName();
  }

  private int slots() {
    return slots != null ? slots : Math.max(1, Runtime.getRuntime().availableProcessors() - 1);
  }

  Contact contact() throws IOException {
    return Contact.newBuilder()
        .setName(name())
        .setHost(host)
        .setPort(port)
        .setFloor(Floors.path(site, floor))
        .build();
  }

  /** With the address at which those peers would reach it now. */
  Contact contactFor(List<Contact> peers) throws IOException {
    return contact().toBuilder().setHost(PeerConfig.hostOf(host, peers)).build();
  }

  void writeFounder(boolean founding) throws IOException {
    write(List.of(), true, true, founding);
  }

  void write(List<Contact> peers, boolean mayHoldSeat, boolean confined, boolean founder)
      throws IOException {
    Map<String, String> others = setByHand();
    if (seatKeyCommand != null) {
      others.put(SeatKeys.SETTING, seatKeyCommand);
    }
    others.put("owner", noOwner ? "none" : "desktop");
    others.put("confine_jobs", "" + confined);
    // The founder leads until it first goes.
    if (founder || (mayHoldSeat && Compilers.draws(name()))) {
      others.putIfAbsent(Compilers.SETTING, Compilers.BOTH);
    }

    new PeerConfig(
            contact(),
            listenHost,
            switchName,
            name(),
            slots(),
            mayHoldSeat,
            requireNonNull(disk).bytes(),
            DISK_RESERVE_BYTES,
            PORT_BITS_PER_SECOND,
            TRUNK_BITS_PER_SECOND,
            peers,
            founder)
        .write(folder.path(), others);
    ReleaseNote.write(folder.path(), Releases.own().getVersion());
  }

  /** What a former peer's file says that no option can, such as its owner's limits. */
  private Map<String, String> setByHand() {
    Map<String, String> kept = new LinkedHashMap<>();
    try {
      Settings former = Settings.read(folder.path().resolve(PeerConfig.FILE));
      for (String key : SET_BY_HAND) {
        if (former.has(key)) {
          kept.put(key, former.string(key));
        }
      }
      kept.remove("machine", former.string("name"));
    } catch (IOException _) {
      // There was no peer here, or joining again is how its damaged file is mended.
    }
    return kept;
  }

  /** Empty unless the settings just written leave this PC unable to run tasks. */
  String warning() throws IOException {
    return Confinement.allowsTasks(folder.path()) ? "" : Confinement.UNAVAILABLE;
  }

  private static String hostName() throws IOException {
    try {
      return InetAddress.getLocalHost().getHostName();
    } catch (UnknownHostException e) {
      throw new IOException("this PC's host name doesn't resolve; give it a --name", e);
    }
  }
}
