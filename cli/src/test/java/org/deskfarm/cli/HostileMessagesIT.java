package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.deskfarm.client.Cluster;
import org.deskfarm.core.env.Link;
import org.deskfarm.core.env.Network;
import org.deskfarm.core.env.Refused;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Hello;
import org.deskfarm.format.wire.Message;
import org.deskfarm.format.wire.Report;
import org.deskfarm.format.wire.Request;
import org.deskfarm.format.wire.Seating;
import org.deskfarm.format.wire.TransferRequest;
import org.deskfarm.net.BulkStream;
import org.deskfarm.net.Credentials;
import org.deskfarm.net.EventLoop;
import org.deskfarm.net.Profile;
import org.deskfarm.net.Transport;
import org.deskfarm.testing.RandomMessages;
import org.junit.jupiter.api.Test;

/** No message from an analyst or a laptop harms a peer. */
class HostileMessagesIT extends InOneOffice {
  @Test
  void nonsenseFromAnAnalystHarmsNoPeer() throws Exception {
    var nonsense = new RandomMessages(1);
    office.ok("user", "add", "fuzz");
    Credentials credentials = Profile.read(folder.resolve("fuzz.profile")).credentials();
    try (Cluster cluster = office.connect("fuzz.profile");
        var loop = new EventLoop();
        var transport = new Transport(credentials, loop)) {
      for (int round = 0; round < 3000; round++) {
        Contact peer = peers.get(round % peers.size());
        transport.to(peer).send(nonsense.fill(Message.newBuilder()).build());
        try (BulkStream stream = transport.streams().open(peer)) {
          stream.sendMessage(withoutAddresses(nonsense.fill(TransferRequest.newBuilder())));
        }
        Request.Builder request = nonsense.fill(Request.newBuilder());
        if (request.getJob().hasWatch()) {
          request.getJobBuilder().getWatchBuilder().clearWaitMillis();
        }
        try {
          cluster.requests().ask(request);
        } catch (Refused refused) {
          assertThat(refused).message().isNotBlank();
        }
      }
    }
    assertUnharmed();
  }

  @Test
  void nonsenseFromAPeerHarmsNoOther() throws Exception {
    var nonsense = new RandomMessages(2);
    office.join("mad", office.invite(), "--laptop").expect(0);
    assertThat(office.listed("state")).containsEntry("mad", "joined");
    // Others connect to the address that it gives, so that must be this test's own.
    try (var loop = new EventLoop();
        var transport = new Transport(Credentials.read(folder.resolve("mad")), loop);
        Cluster cluster = office.connect("admin/profile")) {
      Contact self =
          Contact.newBuilder()
              .setName("mad")
              .setHost("127.0.0.1")
              .setPort(transport.listen("127.0.0.1", 0))
              .build();
      for (int session = 1; session <= 300; session++) {
        var hello = nonsense.fill(Hello.newBuilder()).setBoot(1).setSession(session).clearSeen();
        hello.getInfoBuilder().setContact(self).clearRelease();
        hello.getReportBuilder().setBoot(1).setSession(session).setNumber(0).clearLeaving();
        List<Message.Builder> said = new ArrayList<>(List.of(Message.newBuilder().setHello(hello)));
        for (int number = 1; number <= 5; number++) {
          var report = nonsense.fill(Report.newBuilder()).clearLeaving();
          said.add(
              Message.newBuilder()
                  .setReport(report.setBoot(1).setSession(session).setNumber(number)));
          said.add(Message.newBuilder().setRequest(nonsense.fill(Request.newBuilder())));
        }
        peers.forEach(peer -> said.forEach(message -> transport.to(peer).send(message.build())));
        cluster.status();
      }
      assertThat(office.listed("state").get("mad")).as("it was heard").isNotEqualTo("joined");
    } finally {
      office.ok("peer", "revoke", "mad", "--force");
    }
    assertUnharmed();
  }

  /** The same claim from a desktop's key would make every seat retire. */
  @Test
  void aLaptopsKeyCantPoseAsTheLeader() throws Exception {
    office.join("poser", office.invite(), "--laptop").expect(0);
    try (var loop = new EventLoop();
        var transport = new Transport(Credentials.read(folder.resolve("poser")), loop)) {
      Contact self =
          Contact.newBuilder()
              .setName("poser")
              .setHost("127.0.0.1")
              .setPort(transport.listen("127.0.0.1", 0))
              .build();
      var reign = Seating.newBuilder().setEpoch(9).setTerm(9).setLeader(self).addSeats(self);
      Message claim = Message.newBuilder().setSeating(reign).build();
      Queue<Message.KindCase> heard = new ConcurrentLinkedQueue<>();
      transport.receiveWith(
          new Network.Receiver() {
            @Override
            public void receive(Link from, Message message) {
              heard.add(message.getKindCase());
              if (message.hasWhoLeads()) {
                from.send(claim);
              }
            }

            @Override
            public void broken(Link link) {}
          });
      peers.forEach(peer -> transport.to(peer).send(claim));
      Credentials ann = Profile.read(folder.resolve("ann.profile")).credentials();
      new Profile(ann, List.of(self)).write(folder.resolve("misled"));
      office.run("--profile=misled", "--timeout=2s", "ls").expect(3);

      assertThat(heard)
          .contains(Message.KindCase.WHO_LEADS)
          .doesNotContain(Message.KindCase.HELLO, Message.KindCase.REQUEST);
    } finally {
      office.ok("peer", "revoke", "poser");
    }
    assertUnharmed();
  }

  private static void assertUnharmed() throws Exception {
    for (Contact peer : peers) {
      Deskfarm process = office.process(peer.getName());
      assertThat(process.err()).doesNotContain("\tat org.deskfarm");
      assertThat(process.process.isAlive()).isTrue();
    }
    assertThat(office.ok(ANN, "cat", "/ann/notes").out()).isEqualTo("private\n");
  }

  /** A holder would try to connect to them, and a test sends nothing outside its own cluster. */
  private static byte[] withoutAddresses(TransferRequest.Builder request) {
    if (request.hasWrite()) {
      request.getWriteBuilder().clearOnward();
    } else if (request.hasSum()) {
      request
          .getSumBuilder()
          .getRecipeBuilder()
          .getTermsBuilderList()
          .forEach(term -> term.clearHolders());
    }
    return request.build().toByteArray();
  }
}
