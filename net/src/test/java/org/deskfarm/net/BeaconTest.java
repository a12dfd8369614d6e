package org.deskfarm.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.deskfarm.format.wire.Contact;
import org.junit.jupiter.api.Test;

/** Nothing here leaves the loopback interface. */
class BeaconTest {
  @Test
  void onlyASubnetThatHeldAPeerIsAsked() {
    List<Beacon.Subnet> subnets =
        List.of(
            new Beacon.Subnet(InetAddress.ofLiteral("192.0.2.255"), 24),
            new Beacon.Subnet(InetAddress.ofLiteral("198.51.100.127"), 25));
    List<Contact> remembered =
        Stream.of("192.0.2.7", "192.0.2.9", "198.51.100.130", "127.0.0.1", "pc7.example")
            .map(host -> Contact.newBuilder().setHost(host).setPort(7420).build())
            .toList();

    assertThat(Beacon.broadcasts(remembered, subnets))
        .containsExactly(new InetSocketAddress("192.0.2.255", 7420));
  }

  @Test
  void aPeerAnswersItsOwnClusterAlone() throws Exception {
    Authority ours = Authority.create();
    var socket = new DatagramSocket(0, InetAddress.getLoopbackAddress());
    var address = new InetSocketAddress(socket.getLocalAddress(), socket.getLocalPort());
    List<Contact> answers = new ArrayList<>();
    try (var peer = new Beacon(ours.certificate)) {
      peer.answerOn(socket);
      for (Authority asker : List.of(Authority.create(), ours)) {
        assertThatThrownBy(() -> new Beacon(asker.certificate).ask(Set.of(address), answers::add))
            .isInstanceOf(SocketTimeoutException.class);
      }
    }
    assertThat(answers)
        .containsExactly(
            Contact.newBuilder().setHost("127.0.0.1").setPort(address.getPort()).build());
  }
}
