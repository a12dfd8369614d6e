package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import org.deskfarm.client.Cluster;
import org.deskfarm.client.Connection;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Identity.Role;
import org.deskfarm.core.env.Link;
import org.deskfarm.core.env.Network;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.env.Releases;
import org.deskfarm.format.wire.CheckObjects;
import org.deskfarm.format.wire.CheckReport;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Hello;
import org.deskfarm.format.wire.Message;
import org.deskfarm.format.wire.PeerInfo;
import org.deskfarm.format.wire.Release;
import org.deskfarm.format.wire.TransferRequest;
import org.deskfarm.net.Ageing;
import org.deskfarm.net.Authority;
import org.deskfarm.net.BulkStream;
import org.deskfarm.net.Credentials;
import org.deskfarm.net.EventLoop;
import org.deskfarm.net.PeerConfig;
import org.deskfarm.net.Profile;
import org.deskfarm.net.Tokens;
import org.deskfarm.net.Transport;
import org.junit.jupiter.api.Test;

/** What each kind of credentials may do, and for how long. See docs/security.md. */
class SecurityIT extends InOneOffice {
  @Test
  void anotherClustersAdministratorGetsNothing() throws Exception {
    Credentials stranger = Authority.create().issue(new Identity(Role.ADMIN, "admin"));
    new Profile(stranger, peers).write(folder.resolve("stranger"));
    assertThat(office.run("--profile=stranger", "--timeout=2s", "ls").expect(3).out()).isEmpty();
  }

  @Test
  void aRevokedUserLosesOpenConnectionsAndGetsNoNewOnesToAnyPeer() throws Exception {
    office.ok("user", "add", "carl");
    Credentials carl = Profile.read(folder.resolve("carl.profile")).credentials();
    try (var loop = new EventLoop();
        var transport = new Transport(carl, loop)) {
      for (Contact peer : peers) {
        assertThat(servesData(transport, peer)).isTrue();
      }
      office.kill("laptop");
      office.ok("user", "revoke", "carl");
      // It was away when the word went round.
      office.start("laptop");
      office.awaitPresent(4);
      for (Contact peer : peers) {
        Farm.eventually(peer.getName() + " shuts carl out", () -> !servesData(transport, peer));
      }
    }
    assertThat(office.refused("--profile=carl.profile", "cat", "/ann/notes")).contains("revoked");

    office.ok("user", "add", "carl", "--out", "new-carl");
    office.ok("--profile=new-carl", "ls");
    assertThat(office.refused("--profile=carl.profile", "ls")).contains("revoked");
  }

  @Test
  void aRevokedPeerStopsAndCantComeBack() throws Exception {
    office.add("stolen", office.invite(), "--laptop");
    office.awaitPresent(5);
    office.kill("stolen");
    office.ok("peer", "revoke", "stolen");
    assertThat(office.start("stolen").await().expect(4).err()).contains("revoked");
    assertThat(office.listed("state")).containsEntry("stolen", "removed");
  }

  @Test
  void aPeersCredentialsCantReadDeleteSubmitOrAdminister() throws Exception {
    new Profile(Credentials.read(folder.resolve("laptop")), peers).write(folder.resolve("pc"));
    for (String command :
        List.of(
            "ls",
            "cat /ann/notes",
            "rm /ann/notes",
            "put notes /x",
            "job list",
            "admin invite",
            "stream --mapper cat --input /ann/notes --output /x")) {
      assertThat(office.refused((Object[]) ("--profile=pc " + command).split(" ")))
          .containsPattern("credentials|administrator");
    }
  }

  @Test
  void aLaptopThatEditsItsSettingsStillGetsNoSeat() throws Exception {
    office.kill("laptop");
    Path settings = folder.resolve("laptop").resolve(PeerConfig.FILE);
    Files.writeString(settings, Files.readString(settings).replace("seat = false", "seat = true"));
    assertThat(PeerConfig.read(folder.resolve("laptop")).mayHoldSeat()).isTrue();
    office.start("laptop");
    office.awaitPresent(4);
    assertThat(office.listed("seat")).containsEntry("laptop", "never");
  }

  @Test
  void aTokenOnlyEnrolsAndOnlyWhileItLasts() throws Exception {
    String token = office.invite();
    Profile guest = Tokens.decode(token);
    try (var cluster = new Cluster(new Connection(guest, null), Duration.ofSeconds(30));
        var loop = new EventLoop();
        var transport = new Transport(guest.credentials(), loop)) {
      assertThatThrownBy(cluster::status).isInstanceOf(Refused.class);
      assertThatThrownBy(() -> cluster.names().trash()).isInstanceOf(Refused.class);
      assertThat(servesData(transport, peers.getFirst())).isFalse();
    }
    Object[] impostor =
        Stream.of(office.withPlace("other", "peer", "join", token, "--desktop"))
            .map(word -> word.equals("other") ? "second" : word)
            .toArray();
    impostor[5] = "other";
    assertThat(office.refused(impostor)).contains("already is a peer named second");

    office.ok("admin", "uninvite", guest.credentials().identity().name());
    assertThat(office.join("late", token, "--desktop").expect(1).err()).contains("revoked");
    String brief = office.invite("--expires", "1ms");
    assertThat(office.join("late", brief, "--desktop").expect(1).err()).contains("expired");
    assertThat(office.join("late", token.substring(0, 500), "--desktop").expect(1).err())
        .contains("cut short");
  }

  @Test
  void anAnalystCantChangeAnothersFilesOrJobsOrAdministerAndTriesAreRecorded() throws Exception {
    String job =
        office
            .ok(
                ANN,
                "stream",
                "--mapper",
                "sleep 600",
                "--input",
                "/ann/notes",
                "--output",
                "/ann/out",
                "--detach")
            .out()
            .strip();
    for (String command :
        List.of(
            "rm /ann/notes",
            "rm -r /ann",
            "mv /ann/notes /mine",
            "job cancel " + job,
            "stream --mapper cat --input /ann/notes --output /ann/notes --replace",
            "admin invite",
            "admin changes",
            "admin recover",
            "user add eve",
            "user list",
            "user revoke ann",
            "peer revoke laptop",
            "peer drain laptop")) {
      office.refused((Object[]) (BOB + " " + command).split(" "));
    }
    office.ok(ANN, "job", "cancel", job);
    assertThat(office.ok(ANN, "cat", "/ann/notes").out()).isEqualTo("private\n");
    assertThat(office.refused("user", "add", "admin")).contains("taken");
    assertThat(office.ok("admin", "changes").out())
        .containsPattern("bob +refused +remove /ann/notes")
        .containsPattern("ann +done +cancel job " + job)
        .containsPattern("admin +done +add user bob")
        .containsPattern("invitation-\\w+ +done +enrol peer laptop");
  }

  @Test
  void aSecondAdministratorWorksUntilRevoked() throws Exception {
    office.ok("user", "add", "dora", "--admin");
    office.ok("--profile=dora.profile", "admin", "invite");
    assertThat(office.refused("--profile=dora.profile", "user", "revoke", "dora"))
        .contains("yourself");
    office.ok("user", "revoke", "dora");
    assertThat(office.refused("--profile=dora.profile", "admin", "invite")).contains("revoked");
  }

  @Test
  void certificatesRenewByThemselves() throws Exception {
    office.ok("user", "add", "erin");
    office.ok(ANN, "share", "/ann/notes", "--with=erin");
    office.kill("laptop");
    Path user = folder.resolve("erin.profile");
    Path peer = folder.resolve("laptop");
    Authority authority = Authority.read(folder.resolve("admin").resolve(Authority.FILE));
    new Profile(Ageing.nearlyExpired(Profile.read(user).credentials(), authority), peers)
        .write(user);
    Ageing.nearlyExpired(Credentials.read(peer), authority).write(peer);
    assertThat(Credentials.read(peer).isDueForRenewal()).isTrue();

    office.start("laptop");
    Farm.eventually("the peer has renewed", () -> !Credentials.read(peer).isDueForRenewal());
    office.awaitPresent(4);
    office.ok("--profile=erin.profile", "ls");
    assertThat(Profile.read(user).credentials().isDueForRenewal()).isFalse();
    office.ok("--profile=erin.profile", "cat", "/ann/notes");

    new Profile(Ageing.nearlyExpired(Profile.read(user).credentials(), authority), peers)
        .write(user);
    try (var lasting = Cluster.connect(user, Duration.ofMinutes(1))) {
      Farm.eventually(
          "metrics would show the new expiry", () -> !lasting.credentials().isDueForRenewal());
    }

    new Profile(Ageing.nearlyExpired(Profile.read(user).credentials(), authority), peers)
        .write(user);
    Process dashboard = new Deskfarm(folder, Map.of(), "--profile", user, "dashboard").process;
    try {
      Farm.eventually(
          "a dashboard has renewed", () -> !Profile.read(user).credentials().isDueForRenewal());
      assertThat(dashboard.isAlive()).isTrue();
    } finally {
      dashboard.destroyForcibly();
    }
  }

  @Test
  void aPeerOfAnIncompatibleReleaseIsToldWhy() throws Exception {
    Release future = Release.newBuilder().setVersion("9.9").build();
    var info =
        PeerInfo.newBuilder().setContact(Contact.newBuilder().setName("laptop")).setRelease(future);
    Message hello = Message.newBuilder().setHello(Hello.newBuilder().setInfo(info)).build();
    Queue<String> reasons = new ConcurrentLinkedQueue<>();
    try (var loop = new EventLoop();
        var transport = new Transport(Credentials.read(folder.resolve("laptop")), loop)) {
      transport.receiveWith(
          new Network.Receiver() {
            @Override
            public void receive(Link from, Message message) {
              reasons.add(message.getDismissal().getReason());
            }

            @Override
            public void broken(Link link) {}
          });
      peers.forEach(peer -> transport.to(peer).send(hello));
      Farm.eventually(
          "the leader says why",
          () ->
              reasons.stream()
                  .anyMatch(
                      why ->
                          why.contains("the office runs deskfarm " + Releases.own().getVersion())));
    }
  }

  private static boolean servesData(Transport transport, Contact peer) {
    var check = TransferRequest.newBuilder().setCheck(CheckObjects.getDefaultInstance());
    try (BulkStream stream = transport.streams().open(peer)) {
      stream.sendMessage(check.build().toByteArray());
      return CheckReport.parseFrom(stream.receiveMessage()).getDone();
    } catch (IOException _) {
      return false;
    }
  }
}
