package org.deskfarm.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.io.BufferedOutputStream;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.deskfarm.client.Cluster;
import org.deskfarm.client.Connection;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Identity.Role;
import org.deskfarm.core.env.Link;
import org.deskfarm.core.env.Network;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.env.Releases;
import org.deskfarm.engine.process.Platform;
import org.deskfarm.format.wire.CheckObjects;
import org.deskfarm.format.wire.CheckReport;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Hello;
import org.deskfarm.format.wire.Message;
import org.deskfarm.format.wire.PeerInfo;
import org.deskfarm.format.wire.Release;
import org.deskfarm.format.wire.Report;
import org.deskfarm.format.wire.Request;
import org.deskfarm.format.wire.Seating;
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
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The claims of docs/security.md, on a cluster of three desktops and a laptop. */
class SecurityIT {
  private static final String ANN = "--profile=ann.profile";
  private static final String BOB = "--profile=bob.profile";

  @TempDir static Path folder;
  private static Rollout office;
  private static List<Contact> peers;

  @BeforeAll
  static void rollOut() throws Exception {
    office = new Rollout(Deskfarm.LAUNCHER, folder);
    office.found("first");
    String token = office.invite("--seats", "--uses", 3);
    office.add("second", token, "--desktop");
    office.add("third", token, "--desktop");
    office.add("laptop", token, "--laptop");
    office.awaitPresent(4);
    office.ok("user", "add", "ann");
    office.ok("user", "add", "bob");
    peers = Profile.read(folder.resolve("ann.profile")).peers();
    Files.writeString(folder.resolve("notes"), "private\n");
    office.ok(ANN, "put", "notes", "/ann/notes");
  }

  @AfterAll
  static void stop() throws Exception {
    office.close();
  }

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
    assertThat(office.listed("state")).containsEntry("stolen", "lost");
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

  @Test
  void aJobCantOpenItsPeersKeySettingsOrSeat() throws Exception {
    assumeTrue(
        Platform.CURRENT
            .confining(new Platform.Enclosure(folder, List.of(), List.of()))
            .isPresent(),
        "this kernel has Landlock");
    Files.writeString(
        folder.resolve("look.sh"),
        """
        peer=${PWD%/workers/*}
        peer=${peer%/scratch/*}
        for file in credentials.pem peer.properties directory; do
          [ -f "$peer/$file" ] || echo "missing $file"
          head -c 1 "$peer/$file" >/dev/null && echo "read $file"
          true >>"$peer/$file" && echo "wrote $file"
        done
        head -c 1 "$peer/seat/log" >/dev/null && echo "read the log"
        mkdir a b && echo done >a/file && mv a/file b && cat b/file
        """);
    office.ok(
        ANN,
        "stream",
        "--mapper",
        "sh look.sh",
        "--files",
        "look.sh",
        "--reducers",
        0,
        "--input",
        "/ann/notes",
        "--output",
        "/ann/look");
    assertThat(office.ok(ANN, "cat", "/ann/look").out().strip()).isEqualTo("done");
  }

  /** A peer that restarts soon after a task starts a spare worker, and clears up what was left. */
  @Test
  void confinedTasksWorkAfterARestartInMidJob() throws Exception {
    office.kill("laptop");
    Path leftovers = Files.createDirectories(folder.resolve("laptop/scratch/attempt-1"));
    for (int count = 0; count < 5000; count++) {
      Files.createFile(leftovers.resolve("spill-" + count));
    }
    office.start("laptop");
    office.awaitPresent(4);
    Files.writeString(folder.resolve("lines"), "line\n".repeat(16));
    office.ok(ANN, "put", "lines", "/ann/lines", "--chunk-size", 5);
    String job = "stream --mapper cat --maps 16 --input /ann/lines --output /ann/copy --json ";
    assertThat(office.ok((Object[]) (job + ANN).split(" ")).number("failed_attempts")).isZero();
  }

  /** The records are random bytes, so that mere compression would leave them as they are. */
  @Test
  void aLaptopsDiskShowsNoRecordBeforeDuringOrAfterAJob() throws Exception {
    var random = new Random(1);
    Set<Long> words = new HashSet<>();
    Path secrets = Files.createDirectory(folder.resolve("secrets"));
    // One file for each map, so that the laptop gets one.
    for (int file = 0; file < 4; file++) {
      try (OutputStream out =
          new BufferedOutputStream(Files.newOutputStream(secrets.resolve("records-" + file)))) {
        byte[] record = new byte[400];
        for (int count = 0; count < 50_000; count++) {
          for (int i = 0; i < record.length; i++) {
            record[i] = (byte) random.nextInt(14, 256);
          }
          record[record.length - 1] = '\n';
          // Not its start, which a sorted run may store only in part.
          words.add(ByteBuffer.wrap(record).getLong(200));
          out.write(record);
        }
      }
    }
    words.add(ByteBuffer.wrap("LOGGED-SECRET".getBytes(UTF_8)).getLong());
    assertThat(filesShowing(words, secrets)).hasSize(4);
    Path release = folder.resolve("release");
    Files.writeString(
        folder.resolve("map.sh"),
        """
        echo logged-secret | tr a-z A-Z >&2
        cat
        until [ -e '%s' ]; do sleep 0.1; done
        """
            .formatted(release));
    office.ok(ANN, "put", secrets, "/ann/secrets", "--chunk-size", "20MB");

    // Each map has more output than half of its memory, so it writes a run. Then it waits.
    Deskfarm job =
        office.begin(
            ANN,
            "stream",
            "--mapper",
            "sh map.sh",
            "--reducer",
            "sh map.sh",
            "--files",
            "map.sh",
            "--encoding",
            "bytes",
            "--memory",
            "32MB",
            "--maps",
            4,
            "--reducers",
            4,
            "--input",
            "/ann/secrets",
            "--output",
            "/ann/sorted",
            "--json");
    Path laptop = folder.resolve("laptop");
    try {
      Farm.eventually(
          "the laptop has written a run",
          () ->
              filesIn(laptop.resolve("scratch")).stream()
                  .filter(file -> file.getParentFile().getName().equals("work"))
                  .anyMatch(
                      file -> file.getName().matches("\\p{XDigit}{16}") && file.length() > 1e6));
      assertThat(filesShowing(words, laptop)).isEmpty();
    } finally {
      Files.createFile(release);
    }
    do {
      assertThat(filesShowing(words, laptop)).isEmpty();
    } while (job.process.isAlive());
    String id = job.await().expect(0).json().getAsJsonObject().get("id").getAsString();
    assertThat(office.ok(ANN, "job", "logs", id).out())
        .containsPattern("== .*laptop.*\\nLOGGED-SECRET");
    assertThat(filesShowing(words, laptop)).isEmpty();
    assertThat(office.process("laptop").err()).doesNotContain("LOGGED-SECRET");
  }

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

  private static boolean servesData(Transport transport, Contact peer) {
    var check = TransferRequest.newBuilder().setCheck(CheckObjects.getDefaultInstance());
    try (BulkStream stream = transport.streams().open(peer)) {
      stream.sendMessage(check.build().toByteArray());
      return CheckReport.parseFrom(stream.receiveMessage()).getDone();
    } catch (IOException _) {
      return false;
    }
  }

  /** Files come and go meanwhile, which java.io.File takes calmly. */
  private static List<File> filesIn(Path root) {
    List<File> files = new ArrayList<>(List.of(root.toFile()));
    for (int next = 0; next < files.size(); next++) {
      files.addAll(List.of(Objects.requireNonNullElse(files.get(next).listFiles(), new File[0])));
    }
    return files;
  }

  private static List<Path> filesShowing(Set<Long> words, Path root) throws IOException {
    var wanted = new LongOpenHashSet(words);
    List<Path> showing = new ArrayList<>();
    for (File file : filesIn(root)) {
      try {
        var bytes =
            ByteBuffer.wrap(file.isFile() ? Files.readAllBytes(file.toPath()) : new byte[0]);
        if (IntStream.range(0, bytes.limit() - 7)
            .anyMatch(at -> wanted.contains(bytes.getLong(at)))) {
          showing.add(file.toPath());
        }
      } catch (NoSuchFileException _) {
        // It has gone.
      }
    }
    return showing;
  }
}
