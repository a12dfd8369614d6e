package org.deskfarm.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.deskfarm.core.coordinator.Asks.begin;
import static org.deskfarm.core.coordinator.Asks.begun;
import static org.deskfarm.core.coordinator.Asks.commit;
import static org.deskfarm.core.coordinator.Asks.job;
import static org.deskfarm.core.coordinator.Asks.list;
import static org.deskfarm.core.coordinator.Asks.move;
import static org.deskfarm.core.coordinator.Asks.put;
import static org.deskfarm.core.coordinator.Asks.remove;
import static org.deskfarm.core.coordinator.Asks.store;
import static org.deskfarm.core.coordinator.Asks.submit;
import static org.deskfarm.core.coordinator.LoneSeat.ANN;
import static org.deskfarm.core.coordinator.LoneSeat.BOB;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.deskfarm.core.env.Identity;
import org.deskfarm.format.wire.BeginPut;
import org.deskfarm.format.wire.EmptyTrash;
import org.deskfarm.format.wire.Request;
import org.deskfarm.format.wire.Restore;
import org.deskfarm.format.wire.StoreRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Changes of names that depend on what else the tree has, or is about to have. */
class NamesTest {
  private static final String JOINED = "Orl\u00e9ans-S\u00e8te";
  private static final String APART = "Orle\u0301ans-Se\u0300te";
  private static final String MIXED = "Orl\u00e9ans-Se\u0300te";

  private final LoneSeat seat = new LoneSeat(0);

  @Test
  void bracesMayHoldMoreThanTheLongestName() {
    String days =
        IntStream.range(0, 366)
            .mapToObj(day -> "day-" + day)
            .collect(Collectors.joining(",", "/d/{", "}"));
    for (String name : List.of("day-0", "day-365", "day-366")) {
      put(seat, ANN, "/d/" + name);
    }

    assertThat(list(seat, days)).containsExactly("/d/day-0", "/d/day-365");
    seat.have(ANN, submit(job("/out").clearInputs().addInputs(days)));
    seat.have(ANN, remove(days));
    assertThat(list(seat, "/d")).containsExactly("/d/day-366");
    assertThat(refusal(ANN, begin(BeginPut.newBuilder().setPath(days)))).contains("255 bytes");
    assertThat(refusal(ANN, remove("/d/" + "*a".repeat(2_000)))).contains("400 wildcards");
  }

  @Test
  void aPatternMatchesWhatTheChangesAheadOfItLeave() {
    put(seat, ANN, "/d/x/f");
    LoneSeat.Line moved = seat.send(ANN, move("/d/x/f", "/d/y"));
    LoneSeat.Line removed = seat.send(ANN, remove("/d/*"));

    assertThat(seat.await(moved).hasRefusal()).isFalse();
    assertThat(seat.await(removed).hasRefusal()).isFalse();
    assertThat(list(seat, "/d")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({JOINED + "," + APART, APART + "," + JOINED, MIXED + "," + JOINED})
  void noChangeAddsAnotherSpellingOfAName(String stored, String typed) {
    put(seat, ANN, "/other/" + typed);
    put(seat, ANN, "/in/" + typed);
    seat.have(ANN, remove("/in/" + typed));
    put(seat, ANN, "/in/" + stored);

    put(seat, ANN, "/in/" + typed);
    var restore =
        StoreRequest.newBuilder().setRestore(Restore.newBuilder().setPath("/in/" + typed));
    for (Request.Builder doubling :
        List.of(
            begin(BeginPut.newBuilder().setPath("/in/" + typed)),
            move("/other/" + typed, "/in/" + typed),
            move("/other/" + typed, "/in/"),
            store(restore),
            submit(job("/in/" + typed)))) {
      assertThat(refusal(ANN, doubling)).contains("exists already");
    }
    assertThat(list(seat, "/in")).containsExactly("/in/" + stored);
  }

  @ParameterizedTest
  @CsvSource({MIXED + "," + JOINED, MIXED + "," + APART, APART + "," + MIXED})
  void aNameIsRemovedInEverySpelling(String stored, String typed) {
    put(seat, ANN, "/" + stored + "/" + stored);
    seat.have(ANN, remove("/" + typed + "/" + typed));
    assertThat(list(seat, "/" + typed)).isEmpty();
  }

  @Test
  void ofTwoSpellingsThatArePutAtOnceOneIsStored() {
    var first = commit(begun(seat, ANN, "/" + JOINED + "/a", List.of("")));
    var second = commit(begun(seat, ANN, "/" + APART + "/b", List.of("")));
    seat.send(ANN, first);

    assertThat(refusal(ANN, second)).contains("put again");
    put(seat, ANN, "/" + APART + "/b");
    assertThat(list(seat, "/")).containsExactly("/" + JOINED);
  }

  @Test
  void aJobsOutputIsReservedInEverySpelling() {
    seat.have(ANN, submit(job("/" + JOINED)));
    assertThat(refusal(ANN, begin(BeginPut.newBuilder().setPath("/" + APART))))
        .contains("reserved");
  }

  @Test
  void aNameCanBeMovedToItsOtherSpelling() {
    put(seat, ANN, "/" + APART);
    seat.have(ANN, move("/" + APART, "/" + JOINED));
    assertThat(list(seat, "/")).containsExactly("/" + JOINED);
  }

  @Test
  void theFoldersThatAJobWillMakeAreKeptForItsOwner() {
    put(seat, ANN, "/mine");
    var early = commit(begun(seat, ANN, "/claims/april", List.of("")));
    seat.have(BOB, submit(job("/claims/2026/extra")));

    for (Request.Builder taking :
        List.of(
            early,
            begin(BeginPut.newBuilder().setPath("/claims/may")),
            move("/mine", "/claims/2026/mine"),
            submit(job("/claims/other")))) {
      assertThat(refusal(ANN, taking)).contains("will belong to bob, whose job 1");
    }
    put(seat, BOB, "/claims/may");
    put(seat, ANN, "/claims-of-ann/may");
  }

  @Test
  void whatAnAdministratorMakesBesideAJobsOutputIsItsOwners() {
    var admin = new Identity(Identity.Role.ADMIN, "root");
    seat.have(BOB, submit(job("/results/bob")));

    seat.have(admin, submit(job("/results/other")));
    put(seat, admin, "/results/readme");

    assertThat(refusal(ANN, begin(BeginPut.newBuilder().setPath("/results/ann"))))
        .contains("belongs to bob");
    put(seat, BOB, "/results/notes");
  }

  @ParameterizedTest
  @CsvSource({JOINED + "," + APART, APART + "," + JOINED, MIXED + "," + JOINED})
  void theTrashKnowsANameInEverySpelling(String stored, String typed) {
    put(seat, ANN, "/" + stored + "/a");
    put(seat, ANN, "/" + typed + "/b");
    seat.have(ANN, remove("/" + stored + "/a"));
    seat.have(ANN, remove("/" + stored + "/b"));
    seat.have(ANN, remove("/" + stored));

    var restore = Restore.newBuilder().setPath("/" + typed + "/b");
    seat.have(ANN, store(StoreRequest.newBuilder().setRestore(restore)));
    assertThat(list(seat, "/" + stored)).containsExactly("/" + stored + "/b");

    seat.have(ANN, emptyTrash("/" + typed));
    assertThat(refusal(ANN, emptyTrash("/" + stored))).contains("nothing of yours");
  }

  @Test
  void emptyingANameTakesEverySpellingOfItFromTheTrash() {
    for (String spelling : List.of(JOINED, APART)) {
      put(seat, ANN, "/" + spelling);
      seat.have(ANN, remove("/" + spelling));
    }

    seat.have(ANN, emptyTrash("/" + JOINED));

    var restore = StoreRequest.newBuilder().setRestore(Restore.newBuilder().setPath("/" + JOINED));
    assertThat(refusal(ANN, store(restore))).as("a restore of what was emptied").isNotEmpty();
  }

  @Test
  void emptyingWhatTheTrashDoesNotHoldIsRefused() {
    put(seat, ANN, "/a/medical");
    seat.have(ANN, remove("/a"));

    assertThat(refusal(ANN, emptyTrash("/a/medical"))).contains("it went with /a");
    assertThat(refusal(ANN, emptyTrash("/*"))).contains("not a pattern");
    assertThat(refusal(BOB, emptyTrash("/a"))).contains("nothing of yours");
    seat.have(ANN, emptyTrash("/a"));
    seat.have(ANN, emptyTrash("/"));
  }

  private static Request.Builder emptyTrash(String path) {
    return store(StoreRequest.newBuilder().setEmptyTrash(EmptyTrash.newBuilder().setPath(path)));
  }

  private String refusal(Identity user, Request.Builder request) {
    return seat.ask(user, request).getRefusal().getMessage();
  }
}
