package org.deskfarm.core.jobs.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.deskfarm.core.env.FakeLoop;
import org.deskfarm.core.jobs.state.OnAJobLog;
import org.deskfarm.core.quorum.log.Replica;
import org.deskfarm.core.roster.Session;
import org.deskfarm.core.roster.SessionManager;
import org.deskfarm.core.roster.Sessions;
import org.deskfarm.core.store.leader.ObjectLocations;
import org.deskfarm.format.wire.Departure;
import org.deskfarm.format.wire.JobRecord;
import org.deskfarm.format.wire.Seating;
import org.deskfarm.format.wire.ShuffleLayout;
import org.deskfarm.format.wire.Winner;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Thousands of finished maps, each on two of six peers. It counts the questions about objects. */
class DarkFloorTest extends OnAJobLog {
  private static final int MAPS = 8_000;
  private static final int PEERS = 6;
  private static final long FAR_FUTURE = 1_000_000_000;

  private final SessionManager roster =
      new SessionManager(
          new FakeLoop(1),
          fake(Replica.Log.class, (_, _, _) -> Seating.getDefaultInstance()),
          null);
  private final Map<String, Session> present = new HashMap<>();
  private final Map<Long, List<String>> holders = new HashMap<>();
  private final List<Winner> maps = new ArrayList<>();
  private LostOutputs losses;
  private long questions;
  private long now;

  @BeforeEach
  void finishTheMaps() {
    put(ANN, "/in", MAPS);
    long job = submit(ANN, job("/in", "/out").setReducers(1));
    var layout = ShuffleLayout.newBuilder().addBandRanges(1).addFloors("");
    jobs.apply(JobRecord.newBuilder().setJob(job).setLayout(layout).build(), ANN, 1);
    for (int split = 0; split < MAPS; split++) {
      win(job, map(job, split));
    }
    maps.addAll(jobs.running(job).winners.maps());
    for (int split = 0; split < MAPS; split++) {
      int first = split % 2 == 0 ? 0 : 2 + split % 3;
      holders.put(object(maps.get(split)), List.of("" + first, "" + (first + 1)));
    }
    Stream.iterate(0, peer -> peer + 1).limit(PEERS).forEach(this::arrive);
    losses = new LostOutputs(jobs.running(job), locations(), present::get, 0);
    ticks(10, true);
  }

  @Test
  void aTickInWhichNothingChangedAsksAboutNoLostOutputNeededOrNot() {
    present.remove("0");
    present.remove("1");
    for (boolean needed : List.of(false, true)) {
      ticks(60, needed);

      assertThat(ticks(100, needed)).isZero();
      assertThat(losses.due(now, MAPS)).hasSize(needed ? MAPS / 2 : 0);
      assertThat(losses.awaitedHolders()).hasSize(needed ? 2 : 0);
    }
  }

  @Test
  void aPeerThatComesAndGoesCostsNoQuestionAboutTheRunsThatAnotherServes() {
    long asked = 0;
    for (int flap = 0; flap < 20; flap++) {
      present.remove("0");
      asked += ticks(3, true);
      arrive(0);
      asked += ticks(3, true);
    }

    assertThat(asked).isZero();
  }

  @Test
  void theWorkOfADarkOfficeIsSpreadOverTicks() {
    present.clear();
    ticks(1, true);

    assertThat(maps.stream().filter(map -> losses.include(map.getTask())))
        .hasSize(LostOutputs.LOOKS_PER_REVIEW);
  }

  @Test
  void afterAnyComingsGoingsAndCopiesJustTheOutputsWithNoHolderPresentAreDue() {
    var random = new SplittableRandom(1);
    for (int round = 0; round < 12; round++) {
      for (int step = 0; step < 8; step++) {
        int peer = random.nextInt(PEERS);
        if (present.remove("" + peer) == null) {
          arrive(peer);
        }
        for (int copies = 0; copies < 50; copies++) {
          long object = object(maps.get(random.nextInt(MAPS)));
          holders.put(
              object,
              random
                  .ints(2, 0, PEERS)
                  .distinct()
                  .skip(copies % 3)
                  .mapToObj(Integer::toString)
                  .toList());
          losses.copiesChanged(object);
        }
        ticks(random.nextInt(2), random.nextBoolean());
      }
      ticks(20, true);

      assertThat(new HashSet<>(losses.due(now, MAPS)))
          .isEqualTo(
              maps.stream()
                  .filter(map -> holders.get(object(map)).stream().noneMatch(present::containsKey))
                  .map(Winner::getTask)
                  .collect(Collectors.toSet()));
    }
  }

  /** Returns how many questions they took. */
  private long ticks(int count, boolean needed) {
    long before = questions;
    for (int tick = 0; tick < count; tick++) {
      now += 100;
      if (needed) {
        losses.allNeeded(0, now);
      }
      losses.review(now, 0);
      var _ = losses.due(now, 100);
      var _ = losses.awaitedHolders();
    }
    return questions - before;
  }

  private void arrive(int peer) {
    present.put("" + peer, Sessions.onMachine("" + peer, peer, roster, FAR_FUTURE));
  }

  private static long object(Winner map) {
    return map.getOutput().getRuns(0).getObject().getId();
  }

  private ObjectLocations locations() {
    return fake(
        ObjectLocations.class,
        (_, method, arguments) -> {
          questions += arguments[0] instanceof Long ? 1 : 0;
          List<String> its = holders.get(arguments[0]);
          return switch (method.getName()) {
            case "presentHolders" ->
                its.stream().map(present::get).filter(Objects::nonNull).toList();
            case "awayHolders" -> its.stream().filter(name -> !present.containsKey(name)).toList();
            case "readable" -> its.stream().anyMatch(present::containsKey);
            case "reconciled" -> true;
            case "departure" -> Departure.CLOSED;
            case "absenceUnderEarlierLeaders" -> 0L;
            case "awaited" -> null;
            default -> throw new UnsupportedOperationException(method.getName());
          };
        });
  }

  private static <T> T fake(Class<T> type, InvocationHandler answers) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, answers));
  }
}
