package org.deskfarm.core.store.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.deskfarm.core.store.state.TypedStore.user;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class FolderSnapshotsTest {
  private static final String COMPOSED = "sant\u00e9";
  private static final String APART = "sante\u0301";

  private final TypedStore store = new TypedStore();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ann put /work/2026 motor@q/a",
        "ann sync /work 2026/motor@q/a",
        "ann mv /copy /work/2026",
        "ann restore /old /work/2026"
      })
  void noTreeBringsASnapshotsName(String arrival) {
    store.run("ann put /copy motor@q/a", "ann put /old motor@q/a", "ann rm /old");
    store.run("ann put /work 2026/motor/a", "ann snapshot /work/2026/motor", "ann rm /work/2026");
    assertThat(store.refusal(arrival)).startsWith("/work/2026/motor@q is a snapshot");
    store.run("ann unsnapshot /work/2026/motor", arrival);
  }

  @Test
  void aSnapshotsNameIsTakenInEitherSpelling() {
    store.run("ann put /work " + APART + "/a " + COMPOSED + "@q/a");
    assertThat(store.refusal("ann snapshot /work/" + APART)).endsWith("exists already");
    store.run("ann put /work " + APART + "/a", "ann snapshot /work/" + APART);
    assertThat(store.refusal("ann put /work " + COMPOSED + "@q/a")).contains("is a snapshot");
    store.run("ann put /work " + COMPOSED + "/a");
    assertThat(store.catalogue.names.snapshots.list("/work/" + COMPOSED, user("ann"))).hasSize(1);
  }

  @Test
  void oneThatAnEarlierReleaseLetBeHiddenCanBeUnshared() {
    String claims = "/work/" + APART + "/claims";
    store.run("ann put " + claims + " a", "ann snapshot " + claims, "ann share " + claims + "@q *");
    store.catalogue.names.attach(claims + "@q", Inode.folder("ann", 0), "ann", false);
    store.catalogue.names.attach("/work/" + COMPOSED, Inode.folder("ann", 0), "ann", false);
    store.restart();
    assertThat(store.catalogue.names.snapshots.hidden(user("ann"))).containsExactly(claims + "@q");
    String typed = "/work/" + COMPOSED + "/claims@q";
    assertThat(store.reads("bob", typed)).isTrue();
    store.run("ann unshare " + typed + " *");
    assertThat(store.reads("bob", typed)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"ann rm /claims/a", "ann purge /claims/a", "ann mv /claims/a /private"})
  void aCheckOfEverythingTakesEachFileOnceWhereverItWent(String departure) {
    store.run("ann put /claims a b", "ann snapshot /claims", "ann share /claims bob");
    store.run("ann share /claims@q bob", departure);
    assertThat(store.catalogue.selection(user("bob")).readableParts("/").entrySet())
        .flatMap(part -> part.getValue().files().toList())
        .containsExactlyInAnyOrderElementsOf(
            store.catalogue.selection(user("bob")).matches("/claims@q/*").values());
  }

  @Test
  void anOutputKeepsItsJobInASnapshot() {
    store.run("ann job /night/risk", "ann snapshot /night");
    long job = store.catalogue.writerOf("/night/risk");
    store.run("ann job /night/risk", "ann empty /");
    store.restart();
    assertThat(store.catalogue.writerOf("/night@q/risk")).isEqualTo(job);
    assertThat(store.catalogue.holdsOutput("/night@q/risk", job)).isTrue();
    assertThat(store.catalogue.storedOutputs().contains(job)).isTrue();
  }
}
