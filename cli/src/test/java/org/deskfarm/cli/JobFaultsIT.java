package org.deskfarm.cli;

import static java.util.function.Predicate.not;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.deskfarm.client.Cluster;
import org.deskfarm.core.transfer.EncodedPages;
import org.deskfarm.format.wire.JobFigures;
import org.deskfarm.format.wire.JobRequest;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.ListPages;
import org.deskfarm.format.wire.OpenFiles;
import org.deskfarm.format.wire.Presence;
import org.deskfarm.format.wire.ReadList;
import org.deskfarm.format.wire.Request;
import org.deskfarm.format.wire.StoreRequest;
import org.deskfarm.net.Credentials;
import org.deskfarm.net.Profile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Jobs on real processes, with a fault at the worst moment. */
final class JobFaultsIT {
  /**
   * A sleeper sleeps until it is replaced, and for at least so long, which outlasts every time-out.
   */
  private static final Duration NAP = Duration.ofSeconds(90);

  @TempDir Path folder;

  @Test
  void theLeaderAndAnotherDieDuringTheRiskJobsReduces() throws Exception {
    try (Farm farm = Farm.start(folder, 12);
        Cluster cluster = farm.connect()) {
      farm.ok("gen", "claims", "claims", "--size", "20MB");
      farm.ok("put", "claims", "/claims", "--chunk-size", "500kB");
      Deskfarm job =
          farm.begin(
              "run", "risk", "--input=/claims", "--output=/risk", "--reducers=600", "--json");
      Farm.eventually(
          "a reducer is done",
          () -> cluster.jobs().list().stream().anyMatch(each -> each.getReducersDone() > 0));

      int leader = farm.leader();
      farm.peer(leader).crash();
      farm.peer((leader + 1) % 12).crash();

      Deskfarm.Result report = job.await().expect(0);
      assertThat(report.number("leader_changes")).as("failovers before the commit").isPositive();
      assertThat(report.number("finished_maps_rerun")).isZero();
      assertThat(farm.lines("/risk")).isEqualTo(RiskOracle.answer(folder.resolve("claims")));
    }
  }

  @Test
  void hostsOfFinishedMapsLeaveForGoodAndNoMapRunsAgain() throws Exception {
    try (Farm farm = Farm.start(folder, 7);
        var job = new HeldJob(farm, folder)) {
      job.holdReducers(0);
      job.submit();
      job.awaitHost("reduce-");
      List<Integer> mappers = job.hosts("map-");
      List<Long> outputs = mapOutputs(farm, job);

      // Those that reduce go first, so that what they had gathered must be fetched again.
      var leavers = new ArrayList<>(job.hosts("reduce-"));
      leavers.addAll(mappers);
      for (int peer : leavers.stream().filter(mappers::contains).distinct().limit(3).toList()) {
        Farm.eventually(
            "no output is down to its last copy",
            () -> outputs.stream().allMatch(output -> running(farm, farm.holders(output)) > 1));
        farm.awaitQuorumWithout(Set.of(peer));
        farm.peer(peer).wipe();
      }

      assertThat(job.finish().getFigures().getFinishedMapsRerun()).isZero();
      assertThat(job.reruns()).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aMapperAReducerAndTheLeaderSleepAndChangeNothingWhenTheyWake(boolean beforeTheCommit)
      throws Exception {
    try (Farm farm = Farm.start(folder, 7);
        var job = new HeldJob(farm, folder)) {
      job.hold("map-0");
      job.holdReducers(HeldJob.REDUCERS - 2);
      job.submit("--holder-wait=120");
      Set<Integer> sleepers = new TreeSet<>();
      sleep(farm, job.awaitHost("map-0"), sleepers);
      job.release("map-0");
      String reduce = "reduce-" + (HeldJob.REDUCERS - 2);
      int reducer = job.awaitHost(reduce);
      List<Long> outputs = mapOutputs(farm, job);
      sleep(farm, reducer, sleepers);
      job.release(reduce);
      int leader = farm.leader();
      sleepers.add(leader);
      // This job would wait two minutes for a run that only sleepers hold.
      Farm.eventually(
          "every output has a copy that stays awake",
          () -> outputs.stream().noneMatch(output -> sleepers.containsAll(farm.holders(output))));
      sleep(farm, leader, sleepers);
      job.awaitReducers(HeldJob.REDUCERS - 1);

      if (beforeTheCommit) {
        wake(farm);
        farm.refused("ls", "/output");
      }
      assertThat(job.finish().getFigures().getFinishedMapsRerun()).isZero();
      String committed = farm.ok("cat", "/output").out();
      if (!beforeTheCommit) {
        wake(farm);
      }

      Farm.eventually("the sleepers' attempts are gone", farm::isIdle);
      assertThat(farm.ok("cat", "/output").out()).isEqualTo(committed);
      farm.ok("fsck");
    }
  }

  @Test
  void byDefaultAMapWhoseHoldersAllSleepRunsAgainAndTheyChangeNothingWhenTheyWake()
      throws Exception {
    try (Farm farm = Farm.start(folder, 9);
        var job = new HeldJob(farm, folder)) {
      job.holdReducers(HeldJob.REDUCERS / 2);
      job.submit();
      job.awaitReducers(HeldJob.REDUCERS / 2);
      long output = mapOutputs(farm, job).getFirst();
      Set<Integer> sleepers = Set.copyOf(farm.holders(output).subList(0, 3));
      List<Integer> others = IntStream.range(0, 9).boxed().filter(not(sleepers::contains)).toList();
      farm.awaitQuorumWithout(sleepers);
      for (int sleeper : sleepers) {
        farm.peer(sleeper).sleep();
      }
      // A restart costs the others the pieces that they have gathered.
      for (int other : others) {
        farm.peer(other).crash();
        if (farm.holders(output).contains(other)) {
          Files.delete(farm.copy(other, output));
        }
      }
      for (int other : others) {
        farm.ok("local", "start", "cluster", other);
      }

      JobFigures figures = job.finish().getFigures();
      assertThat(figures.getFinishedMapsRerun()).isPositive();
      assertThat(figures.getFinishedReducesRerun()).isGreaterThanOrEqualTo(HeldJob.REDUCERS / 2);
      String committed = farm.ok("cat", "/output").out();
      farm.up();
      Farm.eventually("the sleepers' attempts are gone", farm::isIdle);
      assertThat(farm.ok("cat", "/output").out()).isEqualTo(committed);
    }
  }

  private static void sleep(Farm farm, int peer, Set<Integer> sleepers) throws Exception {
    sleepers.add(peer);
    farm.awaitQuorumWithout(sleepers);
    farm.peer(peer).sleep();
  }

  private static void wake(Farm farm) throws Exception {
    Thread.sleep(NAP);
    farm.up();
  }

  @Test
  void aRandomMapsOutputIsDestroyedAfterHalfTheReducers() throws Exception {
    try (Farm farm = Farm.start(folder, 4);
        var job = new HeldJob(farm, folder)) {
      job.holdReducers(HeldJob.REDUCERS / 2);
      job.submit();
      job.awaitReducers(HeldJob.REDUCERS / 2);
      long output = mapOutputs(farm, job).getFirst();

      // Stopping the peers also destroys the pieces of it that they have gathered.
      farm.ok("local", "down", "cluster");
      assertThat(farm.holders(output)).hasSizeGreaterThanOrEqualTo(3);
      for (int holder : farm.holders(output)) {
        Files.delete(farm.copy(holder, output));
      }
      farm.up();

      JobFigures figures = job.finish().getFigures();
      assertThat(figures.getFinishedMapsRerun()).isPositive();
      assertThat(figures.getFinishedReducesRerun()).isGreaterThanOrEqualTo(HeldJob.REDUCERS / 2);
    }
  }

  @Test
  void aJobAndAGetRebuildAChunkWhoseHoldersHaveAllStopped() throws Exception {
    try (Farm farm = Farm.start(folder, 16);
        Cluster cluster = farm.connect()) {
      farm.ok("gen", "claims", "claims", "--size", "8MB");
      farm.ok("put", "claims", "/claims", "--chunk-size", "300kB");
      farm.awaitProtection();
      long chunk = firstChunk(cluster, "/claims");
      List<Integer> holders = farm.holders(chunk);
      // The last two go together, or the last copy would be rescued.
      for (int holder : holders.subList(2, holders.size())) {
        farm.awaitQuorumWithout(Set.of(holder));
        farm.peer(holder).crash();
      }
      farm.awaitQuorumWithout(Set.copyOf(holders));
      farm.peer(holders.get(0)).crash();
      farm.peer(holders.get(1)).crash();
      assertThat(farm.holders(chunk)).as("copies on any disk").isEqualTo(holders);

      Deskfarm job = farm.begin("run", "risk", "--input=/claims", "--output=/risk");
      farm.ok("get", "/claims", "back");
      job.await().expect(0);

      assertThat(farm.lines("/risk")).isEqualTo(RiskOracle.answer(folder.resolve("claims")));
      for (String name : folder.resolve("claims").toFile().list()) {
        assertThat(folder.resolve("back").resolve(name))
            .hasSameBinaryContentAs(folder.resolve("claims").resolve(name));
      }
    }
  }

  @Test
  void aJobThatCannotReachItsInputSaysWhatItWaitsForAndCarriesOn() throws Exception {
    try (Farm farm = Farm.start(folder, 9);
        Cluster cluster = farm.connect()) {
      farm.ok("put", Samples.text(folder.resolve("rare"), "a\tb\n"), "/rare");
      farm.awaitProtection();
      List<Integer> holders = farm.holders(firstChunk(cluster, "/rare"));
      // The last two go together, or the last copy would be rescued.
      for (int holder : holders.subList(2, holders.size())) {
        farm.awaitQuorumWithout(Set.of(holder));
        farm.peer(holder).crash();
      }
      farm.awaitQuorumWithout(Set.copyOf(holders));
      Rollout.shell(
          folder.resolve("cluster/pids"),
          "kill -STOP $(cat %d %d)".formatted(holders.get(0), holders.get(1)));
      // Until then, a task on this machine may read a sleeper's copy straight from its folder.
      Farm.eventually(
          "the holders count as away",
          () ->
              cluster.status().getPeersList().stream()
                  .filter(peer -> peer.getPresence() == Presence.PRESENT)
                  .map(peer -> Integer.valueOf(peer.getInfo().getContact().getName()))
                  .noneMatch(holders::contains));

      Deskfarm job = farm.begin("stream", "--mapper=cat", "--input=/rare", "--output=/out");

      Farm.eventually("the command tells of the stall", () -> job.err().contains("/rare"));
      JobStatus stalled = cluster.jobs().list().getFirst();
      assertThat(stalled.getState()).isEqualTo(JobState.RUNNING);
      assertThat(stalled.getStall().getFilesList()).containsExactly("/rare");
      assertThat(stalled.getStall().getAbsentPeersList())
          .map(Integer::valueOf)
          .containsExactlyInAnyOrderElementsOf(holders);
      assertThat(farm.run("fsck", "--json").expect(1).number("unreachable")).isOne();
      farm.refused("ls", "/out");

      farm.ok("local", "start", "cluster", holders.getLast());

      job.await().expect(0);
      assertThat(farm.lines("/out")).containsExactly("a\tb");
    }
  }

  @Test
  void twoPeersSwapAddressesInMidJob() throws Exception {
    try (Farm farm = Farm.start(folder, 5);
        var job = new HeldJob(farm, folder)) {
      job.holdReducers(0);
      job.submit();
      int first = job.awaitHost("reduce-");
      int second = (first + 1) % 5;
      farm.peer(first).crash();
      farm.peer(second).crash();
      String one = farm.address(first);
      String other = farm.address(second);
      Path plan = folder.resolve("cluster/cluster.properties");
      Files.writeString(
          plan,
          Files.readString(plan)
              .replace(first + "@" + one, first + "@" + other)
              .replace(second + "@" + other, second + "@" + one));

      farm.up();

      assertThat(farm.address(first)).isEqualTo(other);
      assertThat(job.finish().getFigures().getFinishedMapsRerun()).isZero();
      farm.ok("fsck");
    }
  }

  @Test
  void pcsWithOtherLocalesAndHashSeedsStillReduceEachKeyOnce() throws Exception {
    Samples.text(
        folder.resolve("cluster/tuning.properties"),
        """
        version = 1
        0.prefix = env LC_ALL=C PYTHONHASHSEED=1 JAVA_TOOL_OPTIONS=-Dfile.encoding=ISO-8859-1
        1.prefix = env LC_ALL=C.UTF-8 PYTHONHASHSEED=2 JAVA_TOOL_OPTIONS=-Duser.language=tr
        """);
    List<String> keys = List.of("", "I", "i", "İ", "ı", "é", "e\u0301", "保険", "😀");
    Samples.text(folder.resolve("keys"), (String.join("\n", keys) + "\n").repeat(60));
    Samples.text(
        folder.resolve("count.py"),
        """
        import collections, sys
        for key, count in collections.Counter(line.split("\\t")[0] for line in sys.stdin).items():
            print(key, count, sep="\\t")
        """);
    try (Farm farm = Farm.start(folder, 3)) {
      farm.ok("put", "keys", "/keys", "--chunk-size", 50);

      farm.ok(
          "stream",
          "--files=count.py",
          "--mapper=cat",
          "--reducer=count.py",
          "--input=/keys",
          "--output=/counts",
          "--maps=30",
          "--reducers=6");

      assertThat(farm.lines("/counts"))
          .containsExactlyInAnyOrderElementsOf(keys.stream().map(key -> key + "\t60").toList());
    }
  }

  private static long running(Farm farm, List<Integer> peers) {
    return peers.stream().filter(peer -> farm.peer(peer).isRunning()).count();
  }

  /** Only a peer may ask this. */
  private List<Long> mapOutputs(Farm farm, HeldJob job) throws Exception {
    Path asPeer = folder.resolve("as-peer");
    var credentials = Credentials.read(folder.resolve("cluster/peers/0"));
    new Profile(credentials, Profile.read(farm.profile()).peers()).write(asPeer);
    var read = ReadList.newBuilder().setTo(1);
    read.getNameBuilder().setJob(job.id());
    Set<Long> runs = new LinkedHashSet<>();
    try (Cluster cluster = Cluster.connect(asPeer, Duration.ofSeconds(60))) {
      while (true) {
        var request = Request.newBuilder().setJob(JobRequest.newBuilder().setReadList(read));
        ListPages answer = cluster.requests().ask(request).getJob().getPages();
        if (answer.getPagesCount() > 0) {
          EncodedPages.decode(answer.getPages(0))
              .getShelvesList()
              .forEach(shelf -> runs.addAll(shelf.getObjectsList()));
          read.setFrom(read.getTo()).setTo(read.getTo() + 1);
        } else if (read.getFrom() > 0) {
          read.setFrom(0).setTo(1).getNameBuilder().setList(read.getName().getList() + 1);
        } else {
          assertThat(runs).isNotEmpty();
          return List.copyOf(runs);
        }
      }
    }
  }

  private static long firstChunk(Cluster cluster, String path) throws Exception {
    var open = StoreRequest.newBuilder().setOpen(OpenFiles.newBuilder().setPath(path));
    var opened = cluster.requests().ask(Request.newBuilder().setStore(open)).getStore().getOpened();
    return opened.getFiles(0).getManifest().getChunks(0).getObject().getId();
  }
}
