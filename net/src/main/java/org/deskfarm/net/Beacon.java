package org.deskfarm.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.InterfaceAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.deskfarm.format.wire.Contact;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds peers by a UDP broadcast, for when none is left at a remembered address. It asks only the
 * IPv4 subnets that such an address lies in. An answer is a hint, which TLS then checks.
 */
final class Beacon implements AutoCloseable {
  private static final Logger log = LoggerFactory.getLogger(Beacon.class);
  private static final int ANSWERS_WANTED = 4;
  private static final int PATIENCE_MILLIS = 1_000;

  /** When a whole subnet is asking, each peer answers only a few. */
  private static final Duration ANSWER_GAP = Duration.ofMillis(200);

  private final byte[] question;
  private final byte[] answer;
  private volatile @Nullable DatagramSocket listener;

  /** The cluster is named by its authority, whose name is random and no secret. */
  Beacon(X509Certificate authority) {
    String cluster = authority.getSubjectX500Principal().getName();
    question = ("1?" + cluster).getBytes(UTF_8);
    answer = ("1!" + cluster).getBytes(UTF_8);
  }

  /**
   * Answers on the UDP port with the peer's own number. Without it, the peer is only harder to
   * find.
   */
  void listen(int port) {
    try {
      answerOn(new DatagramSocket(port));
    } catch (SocketException e) {
      log.warn("Can't answer broadcasts on UDP port {}: {}", port, e.getMessage());
    }
  }

  void answerOn(DatagramSocket socket) {
    listener = socket;
    Thread.startVirtualThread(
        () -> {
          try (socket) {
            long answeredAt = System.nanoTime() - ANSWER_GAP.toNanos();
            while (true) {
              DatagramPacket asked = receive(socket, question);
              if (System.nanoTime() - answeredAt >= ANSWER_GAP.toNanos()) {
                answeredAt = System.nanoTime();
                send(socket, new DatagramPacket(answer, answer.length, asked.getSocketAddress()));
              }
            }
          } catch (IOException e) {
            log.debug("No longer answering broadcasts: {}", e.toString());
          }
        });
  }

  /** Asks in the background. {@code answered} gets a few addresses, with no names. */
  void ask(List<Contact> remembered, Consumer<Contact> answered) {
    Thread.startVirtualThread(
        () -> {
          try {
            Set<InetSocketAddress> targets = broadcasts(remembered, localAddresses());
            if (!targets.isEmpty()) {
              ask(targets, answered);
            }
          } catch (IOException e) {
            log.debug("No more peers answer a broadcast: {}", e.toString());
          }
        });
  }

  void ask(Set<InetSocketAddress> targets, Consumer<Contact> answered) throws IOException {
    try (var socket = new DatagramSocket()) {
      socket.setSoTimeout(PATIENCE_MILLIS);
      targets.forEach(
          target -> send(socket, new DatagramPacket(question, question.length, target)));
      for (int count = 0; count < ANSWERS_WANTED; count++) {
        DatagramPacket from = receive(socket, answer);
        answered.accept(
            Contact.newBuilder()
                .setHost(from.getAddress().getHostAddress())
                .setPort(from.getPort())
                .build());
      }
    }
  }

  @Override
  public void close() {
    DatagramSocket socket = listener;
    if (socket != null) {
      socket.close();
    }
  }

  /** One of this PC's own networks. */
  record Subnet(InetAddress broadcast, int prefixLength) {
    boolean contains(InetAddress address) {
      int difference =
          ByteBuffer.wrap(broadcast.getAddress()).getInt()
              ^ ByteBuffer.wrap(address.getAddress()).getInt();
      return Integer.numberOfLeadingZeros(difference) >= prefixLength;
    }
  }

  /** A peer that is known by a host name needs no search. */
  static Set<InetSocketAddress> broadcasts(List<Contact> remembered, List<Subnet> subnets) {
    Set<InetSocketAddress> targets = new LinkedHashSet<>();
    for (Contact peer : remembered) {
      if (NetUtil.isValidIpV4Address(peer.getHost())) {
        InetAddress old = Inet4Address.ofLiteral(peer.getHost());
        subnets.stream()
            .filter(subnet -> subnet.contains(old))
            .forEach(
                subnet -> targets.add(new InetSocketAddress(subnet.broadcast(), peer.getPort())));
      }
    }
    return targets;
  }

  static List<Subnet> localAddresses() throws IOException {
    List<Subnet> subnets = new ArrayList<>();
    for (NetworkInterface card : NetworkInterface.networkInterfaces().toList()) {
      for (InterfaceAddress own : card.getInterfaceAddresses()) {
        int prefix = own.getNetworkPrefixLength();
        if (own.getAddress() instanceof Inet4Address address
            && !address.isLoopbackAddress()
            && prefix > 0
            && prefix < 31) {
          // The system reports no broadcast address for a card that was set up without one.
          int last = ByteBuffer.wrap(address.getAddress()).getInt() | (-1 >>> prefix);
          subnets.add(
              new Subnet(
                  InetAddress.getByAddress(ByteBuffer.allocate(4).putInt(last).array()), prefix));
        }
      }
    }
    return subnets;
  }

  private static void send(DatagramSocket socket, DatagramPacket packet) {
    try {
      socket.send(packet);
    } catch (IOException e) {
      log.debug("Can't send to {}: {}", packet.getSocketAddress(), e.toString());
    }
  }

  private static DatagramPacket receive(DatagramSocket socket, byte[] expected) throws IOException {
    var packet = new DatagramPacket(new byte[expected.length], expected.length);
    do {
      packet.setLength(expected.length);
      socket.receive(packet);
    } while (!Arrays.equals(packet.getData(), 0, packet.getLength(), expected, 0, expected.length));
    return packet;
  }
}
