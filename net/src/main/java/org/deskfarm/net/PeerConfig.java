package org.deskfarm.net;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.deskfarm.format.policy.Subnets;
import org.deskfarm.format.topology.Floors;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Policy;
import org.deskfarm.format.wire.Subnet;

/**
 * A peer's settings, kept in its folder.
 *
 * @param contact its name, its floor, the host that others connect to, and the port it listens on.
 *     If the file names no host, it is the address that this PC has now
 * @param listenHost the local address to listen on
 * @param machine peers that share a machine fail together
 * @param diskAllowanceBytes the most that it may store
 * @param diskReserveBytes the free space that it leaves to the PC's owner
 * @param portBitsPerSecond the speed of its network port
 * @param trunkBitsPerSecond the speed of the link between its floor and the others
 * @param peers some other peers, to find the cluster through
 * @param founder this peer starts a new cluster, as its only seat, unless its disk has been part of
 *     one already
 */
public record PeerConfig(
    Contact contact,
    String listenHost,
    String switchName,
    String machine,
    int slots,
    boolean mayHoldSeat,
    long diskAllowanceBytes,
    long diskReserveBytes,
    long portBitsPerSecond,
    long trunkBitsPerSecond,
    List<Contact> peers,
    boolean founder) {

  /** The file's name in a peer's folder. */
  public static final String FILE = "peer.properties";

  /** Every key that the file may have, whichever part of the peer reads it. */
  private static final List<String> KEYS =
      List.of(
          "name",
          "host",
          "port",
          "listen_host",
          "site",
          "floor",
          "switch",
          "machine",
          "slots",
          "may_hold_seat",
          "disk_allowance_bytes",
          "disk_reserve_bytes",
          "port_bits_per_second",
          "trunk_bits_per_second",
          "peers",
          "founder",
          "owner",
          "owner_idle_seconds",
          "owner_command",
          "wake_command",
          "seat_key_command",
          "serve_while_busy",
          "memory_allowance_bytes",
          "confine_jobs",
          "compilers");

  public String name() {
    return contact.getName();
  }

  /** The office's table of subnets comes before the site, floor and switch in the file. */
  public static PeerConfig read(Path folder) throws IOException {
    Settings settings = Settings.read(folder.resolve(FILE)).allowOnly(KEYS);
    String host = hostOf(settings.string("host"), settings.contacts("peers"));
    Optional<Subnet> subnet = subnetOf(host, PolicyFile.read(folder).policy());
    return new PeerConfig(
        Contact.newBuilder()
            .setName(settings.string("name"))
            .setHost(host)
            .setPort((int) settings.number("port", 1, 0xFFFF))
            .setFloor(floor(settings, subnet))
            .build(),
        settings.string("listen_host"),
        subnet.map(Subnet::getSwitchName).orElse(settings.string("switch")),
        settings.string("machine"),
        (int) settings.number("slots", 0, 1024),
        settings.flag("may_hold_seat"),
        settings.number("disk_allowance_bytes", 0, Long.MAX_VALUE),
        settings.number("disk_reserve_bytes", 0, Long.MAX_VALUE),
        settings.number("port_bits_per_second", 1, Long.MAX_VALUE),
        settings.number("trunk_bits_per_second", 1, Long.MAX_VALUE),
        settings.contacts("peers"),
        settings.flag("founder"));
  }

  private static String floor(Settings settings, Optional<Subnet> subnet) throws IOException {
    String ownSite = settings.has("site") ? settings.string("site") : "";
    try {
      return Floors.path(
          subnet.map(Subnet::getSite).filter(site -> !site.isEmpty()).orElse(ownSite),
          subnet.map(Subnet::getFloor).orElse(settings.string("floor")));
    } catch (IllegalArgumentException e) {
      throw new IOException(FILE + ": " + e.getMessage(), e);
    }
  }

  public void write(Path folder) throws IOException {
    write(folder, Map.of());
  }

  /** {@code others} are added, or take the place of this record's. */
  public void write(Path folder, Map<String, String> others) throws IOException {
    PrivateFiles.write(
        folder.resolve(FILE),
        new Settings.Writer()
            .add("name", name())
            .add("host", contact.getHost())
            .add("port", contact.getPort())
            .add("listen_host", listenHost)
            .add("site", Floors.site(contact.getFloor()))
            .add("floor", Floors.name(contact.getFloor()))
            .add("switch", switchName)
            .add("machine", machine)
            .add("slots", slots)
            .add("may_hold_seat", mayHoldSeat)
            .add("disk_allowance_bytes", diskAllowanceBytes)
            .add("disk_reserve_bytes", diskReserveBytes)
            .add("port_bits_per_second", portBitsPerSecond)
            .add("trunk_bits_per_second", trunkBitsPerSecond)
            .addContacts("peers", peers)
            .add("founder", founder)
            .addAll(others)
            .toString());
  }

  /** The host that was named, or else this PC's address on the way to these peers. */
  public static String hostOf(String named, List<Contact> peers) throws IOException {
    return named.isEmpty() ? addressTowards(peers) : named;
  }

  /** The row of the office's table for this PC, which others reach as {@code host}. */
  public static Optional<Subnet> subnetOf(String host, Policy policy) throws IOException {
    return policy.getSubnetsCount() == 0
        ? Optional.empty()
        : Subnets.find(policy.getSubnetsList(), addressesOf(host));
  }

  /** A name isn't looked up, since a PC's own often resolves to a loopback address there. */
  private static List<InetAddress> addressesOf(String host) throws SocketException {
    try {
      return List.of(InetAddress.ofLiteral(host));
    } catch (IllegalArgumentException _) {
      return NetworkInterface.networkInterfaces().flatMap(NetworkInterface::inetAddresses).toList();
    }
  }

  /** Connecting a datagram socket sends nothing, but makes the system choose a route. */
  private static String addressTowards(List<Contact> peers) throws IOException {
    for (Contact peer : peers) {
      try (var socket = new DatagramSocket()) {
        socket.connect(new InetSocketAddress(peer.getHost(), peer.getPort()));
        return socket.getLocalAddress().getHostAddress();
      } catch (SocketException _) {
        // Another peer's name may resolve.
      }
    }
    throw new IOException("this PC has no route to any known peer; is its network up?");
  }
}
