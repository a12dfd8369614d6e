package org.deskfarm.net;

import com.google.protobuf.ByteString;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.util.Collections;
import java.util.List;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.WakeCall;

/** The packet at which a network card switches its PC on. */
public final class WakeOnLan {
  private static final int PORT = 9;
  private static final int ADDRESS_BYTES = 6;
  private static final int REPEATS = 16;

  private WakeOnLan() {}

  /** The hardware address of this PC's card towards the others; empty if it can't be told. */
  public static ByteString cardOf(PeerConfig config) {
    try {
      String host = config.contact().getHost();
      String address =
          NetUtil.isValidIpV4Address(host) || config.peers().isEmpty()
              ? host
              : PeerConfig.hostOf("", config.peers());
      NetworkInterface card = NetworkInterface.getByInetAddress(InetAddress.getByName(address));
      byte[] hardware = card == null ? null : card.getHardwareAddress();
      return hardware == null ? ByteString.EMPTY : ByteString.copyFrom(hardware);
    } catch (IOException _) {
      return ByteString.EMPTY;
    }
  }

  /**
   * Broadcasts it on this PC's own IPv4 subnet, and only if the sleeper's last address is there.
   */
  public static void send(WakeCall call) throws IOException {
    ByteString card = call.getNetworkCard();
    if (card.size() != ADDRESS_BYTES) {
      throw new IOException("its network card isn't known");
    }
    String address = InetAddress.getByName(call.getPeer().getHost()).getHostAddress();
    Contact sleeper = Contact.newBuilder().setHost(address).setPort(PORT).build();
    var subnets = Beacon.broadcasts(List.of(sleeper), Beacon.localAddresses());
    if (subnets.isEmpty()) {
      throw new IOException("it isn't on this PC's subnet");
    }
    byte[] packet =
        ByteString.fromHex("ff".repeat(ADDRESS_BYTES))
            .concat(ByteString.copyFrom(Collections.nCopies(REPEATS, card)))
            .toByteArray();
    try (var socket = new DatagramSocket()) {
      for (InetSocketAddress subnet : subnets) {
        socket.send(new DatagramPacket(packet, packet.length, subnet));
      }
    }
  }
}
