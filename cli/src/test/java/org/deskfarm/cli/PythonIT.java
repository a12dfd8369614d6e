package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.deskfarm.net.PeerConfig;
import org.deskfarm.testing.KnownBug;
import org.deskfarm.testing.Rank;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the tests in python/tests on real clusters, with the package installed from its wheel. */
final class PythonIT {
  private static final int PEERS = 5;

  @TempDir static Path folder;
  private static Farm farm;
  private static Map<String, String> wheel;

  @BeforeAll
  static void start() throws Exception {
    AnalystTools.assumeInstalled();
    wheel = AnalystTools.installWheel(folder);
    farm = Farm.start(folder, PEERS);
  }

  @AfterAll
  static void stop() throws Exception {
    if (farm != null) {
      farm.close();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "sql.Values",
        "sql.Queries",
        "tables",
        "post",
        "references",
        "functions.Map",
        "functions.Failures",
        "functions.UnfitPcs",
        "functions.Cancelling",
        "functions.MapBatches",
        "runs.Stored",
        "runs.AsInANewProcess",
        "runs.Environments"
      })
  void onACalmCluster(String tests) throws Exception {
    unittest(farm.profile(), tests);
  }

  @ParameterizedTest
  @ValueSource(strings = {"map", "map_batches", "stored"})
  void aFunctionOutlivesItsPcAndTheLeader(String call) throws Exception {
    Path gate = Files.createDirectory(folder.resolve(call));
    var python = new FutureTask<>(() -> unittest(farm.profile(), "offices.Churn.test_" + call));
    Thread.ofPlatform().start(python);
    Farm.eventually(
        "a function is at the gate", () -> python.isDone() || !waitingAt(gate).isEmpty());
    int leader = farm.leader();
    int asleep =
        waitingAt(gate).stream()
            .filter(peer -> peer != leader)
            .findFirst()
            .orElse((leader + 1) % PEERS);
    farm.awaitQuorumWithout(Set.of(leader, asleep));
    farm.peer(leader).crash();
    farm.peer(asleep).sleep();
    try {
      Files.createFile(gate.resolve("open"));
      python.get();
    } finally {
      farm.peer(asleep).wake();
      farm.up();
    }
  }

  @Test
  void onAPcThatConfinesItsJobs(@TempDir Path own) throws Exception {
    try (var office = new Rollout(Deskfarm.LAUNCHER, own)) {
      office.found("a");
      assumeTrue(Rollout.kernelConfines(), "this kernel has Landlock");
      assertThat(own.resolve("a").resolve(PeerConfig.FILE)).content().contains("jobs = true");
      String token = office.invite("--uses=2");
      office.add("b", token, "--laptop");
      office.add("c", token, "--laptop");
      office.awaitPresent(3);
      office.ok("user", "add", "bob");
      unittest(own.resolve("admin/profile"), "offices.Confined");
    }
  }

  @Test
  @KnownBug(
      slug = "other_views_part_from_what_they_show",
      rank = Rank.WRONG_ANSWER,
      summary =
          "A Python function gets copies of a dict's views, and of views of masked arrays and of"
              + " arrays of objects, so they miss what it then writes. Make them in the function.",
      failsWith = "the views are stale")
  void everyViewFollowsWhatItShows() throws Exception {
    unittest(farm.profile(), "runs.KnownBugs.test_other_views_follow_what_they_show");
  }

  @Test
  @KnownBug(
      slug = "put_frame_drops_index_of_years",
      rank = Rank.MISREAD_INPUT,
      summary =
          "`put_frame` leaves out an index of whole numbers that has no name, even if they are"
              + " years or policy numbers. Name the index.",
      failsWith = "the years are gone")
  void aFrameKeepsAnUnnamedIndexOfYears() throws Exception {
    unittest(farm.profile(), "runs.KnownBugs.test_a_frame_keeps_an_unnamed_index_of_years");
  }

  @Test
  @KnownBug(
      slug = "instances_are_built_before_their_class",
      rank = Rank.WRONG_ANSWER,
      summary =
          "If a Python method uses a global or class attribute that holds objects of its own class,"
              + " a PC builds those wrongly: a dict or set misses them as keys, `__setstate__` is"
              + " skipped, and a NamedTuple fails. Use a plain function in place of the method.",
      failsWith = "the key is missed")
  void aMethodFindsItsObjectInATable() throws Exception {
    unittest(farm.profile(), "runs.KnownBugs.test_a_method_finds_its_object_in_a_table");
  }

  @Test
  @KnownBug(
      slug = "unused_import_fails_function",
      rank = Rank.BROKEN_PROMISE,
      summary =
          "`farm.map` fails if one of your modules holds a connection, a lock or a very large"
              + " table, and is imported by a method that never runs, or by a script whose function"
              + " calls `globals()`. 0.6.0 ran these. Make it inside a function instead.",
      failsWith = "cannot pickle 'sqlite3.Connection'")
  void anImportThatNeverRunsDoesNoHarm() throws Exception {
    unittest(farm.profile(), "runs.KnownBugs.test_an_import_that_never_runs_does_no_harm");
  }

  private static List<Integer> waitingAt(Path gate) {
    return IntStream.range(0, PEERS)
        .filter(peer -> Files.exists(gate.resolve("" + peer)))
        .boxed()
        .toList();
  }

  private static Deskfarm.Result unittest(Path profile, String tests) throws Exception {
    Map<String, String> variables = new HashMap<>(wheel);
    variables.put("DESKFARM_PROFILE", profile.toString());
    return AnalystTools.bash(folder, variables, "python -m unittest test_" + tests);
  }
}
