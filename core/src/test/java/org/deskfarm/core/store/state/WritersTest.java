package org.deskfarm.core.store.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What Bob can and can't do with the right to write in Ann's folder. */
final class WritersTest {
  private final TypedStore store = new TypedStore();

  @BeforeEach
  void share() {
    store.run("ann put /claims medical/a motor/a", "ann share-write /claims bob", "bob put /bobs");
  }

  @Test
  void hePurgesOnlyWhatHeStored() {
    store.run("bob put /claims/medical/b", "bob put /claims/new a", "bob put /claims/newer");
    assertThat(store.refusal("bob purge /claims/medical"))
        .startsWith("/claims/medical/a belongs to ann");
    assertThat(store.reads("ann", "/claims/medical/a")).isTrue();
    store.run("bob purge /claims/new", "ann purge /claims/newer");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatHeMovesInBecomesHers(boolean throughTrash) {
    store.run("bob put /stage a", "bob share /stage cy", "bob job /stage/out /bobs");
    if (throughTrash) {
      store.run("bob rm /stage");
    }
    store.run("bob " + (throughTrash ? "restore" : "mv") + " /stage /claims/2026");
    store.run("ann unshare /claims bob", "ann put /claims/2026/b");
    for (String user : List.of("bob", "cy")) {
      assertThat(store.reads(user, "/claims/2026/b")).isFalse();
    }
    assertThat(store.refusal("bob mv /claims/2026 /taken")).isNotEmpty();
    assertThat(store.reads("ann", "/claims/2026/out")).isFalse();
  }

  @Test
  void heOpensNoClosedPartByMovingItsFolder() {
    store.run(
        "ann put /claims/2026 closed/a open",
        "ann share /claims *",
        "ann unshare /claims/2026/closed *");
    store.run("ann put /archive a", "ann share-write /archive bob", "ann share /archive cy");
    assertThat(store.refusal("bob mv /claims/2026 /archive/2026"))
        .startsWith("/claims/2026/closed belongs to ann");
    store.run("bob mv /claims/motor /archive/motor");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "rm /claims/out",
        "rm /claims",
        "put /claims a",
        "put /claims/out b",
        "job /claims/out",
        "mv /claims /old"
      })
  void sheCanBeRidOfHisOutputWithoutReadingIt(String command) {
    store.run("bob job /claims/out /bobs", "ann unshare /claims bob");
    assertThat(store.reads("ann", "/claims/out")).isFalse();
    store.run("ann " + command);
    assertThat(store.reads("bob", "/claims/out")).isFalse();
  }

  @Test
  void sheRestoresHerFolderWithHisOutputInIt() {
    store.run("bob job /claims/out /bobs", "ann rm /claims", "ann restore /claims");
    assertThat(store.reads("ann", "/claims/motor")).isTrue();
    assertThat(store.reads("ann", "/claims/out")).isFalse();
  }

  @Test
  void hisOutputIsNoFootholdOnceHeIsUnshared() {
    store.run(
        "bob job /claims/out", "bob job /claims/other", "ann mv /claims/other/a /claims/part");
    assertThat(store.refusal("ann put /claims/out/hers")).contains("who alone may add");
    store.run("ann unshare /claims bob", "bob chown /claims/other cy");
    for (String command :
        List.of(
            "bob put /claims/out/b",
            "bob rm /claims/out/a",
            "bob job /claims/out",
            "bob put /claims/part",
            "bob share-write /claims/out cy",
            "cy put /claims/other/b")) {
      assertThat(store.refusal(command)).as(command).contains("folder that belongs to ann");
    }
  }

  @Test
  void whatSheGaveHimStaysHis() {
    store.run("ann job /claims/out", "ann chown /claims/out bob", "ann chown /claims/motor bob");
    store.run(
        "bob mv /claims/motor /claims/cars", "ann chown /claims cy", "cy unshare /claims bob");
    store.run("bob job /claims/out", "bob job /claims/out", "bob put /claims/cars/b");
    assertThat(store.reads("bob", "/claims/cars")).isTrue();
  }

  @Test
  void hisReplacementTakesNoNameAndShowsNothingToHerReaders() {
    store.run(
        "ann job /risk /claims",
        "ann share-write /risk bob",
        "ann share /risk cy",
        "ann share /risk/a dee");
    assertThat(store.refusal("bob job /risk /bobs"))
        .startsWith("/risk belongs to ann, who may not read");
    store.run("bob share /bobs ann", "bob job /risk /bobs");
    assertThat(List.of("ann", "bob", "cy", "dee"))
        .filteredOn(user -> store.reads(user, "/risk/a"))
        .containsExactly("ann", "bob");
    store.run("ann job /risk /claims");
    assertThat(store.reads("cy", "/risk")).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"ann put /claims/later", "ann rm /claims/out", "ann chown /claims cy"})
  void herSnapshotKeepsTheLimitOfHisOutput(String next) {
    store.run(
        "bob share /bobs ann",
        "bob share /bobs dee",
        "bob job /claims/out /bobs",
        "ann snapshot /claims",
        next);
    store.restart();
    assertThat(store.notice("ann share /claims@q cy")).contains("stays closed to cy");
    assertThat(store.notice("ann share /claims@q dee")).isEmpty();
    assertThat(store.reads("cy", "/claims@q/out")).isFalse();
    assertThat(store.reads("dee", "/claims@q/out")).isTrue();
  }

  @Test
  void aRefusalNamesNoPrivateOutputOfARunningJob() {
    store.run("ann start /hr/dismissals/ash");
    for (String path : List.of("/hr", "/hr/x", "/hr/dismissals/ash")) {
      assertThat(store.refusal("bob put " + path)).isNotEmpty().doesNotContain("dismissals");
    }
  }

  @Test
  void hisReplacementsPushNoVersionOfHersOutOfTheTrash() {
    store.run("ann job /claims/out");
    long hers = store.catalogue.writerOf("/claims/out");
    for (int night = 0; night < 5; night++) {
      store.run("bob job /claims/out");
      store.restart();
    }
    assertThat(store.catalogue.storedOutputs().toLongArray()).hasSize(4).contains(hers);
  }

  @Test
  void norIfHeHasPutAMarkerOfHisOwnInIt() {
    store.run("ann job /claims/out", "bob put /claims/out/_SUCCESS");
    long hers = store.catalogue.writerOf("/claims/out");
    for (int night = 0; night < 5; night++) {
      store.run("bob job /claims/out");
    }
    assertThat(store.catalogue.storedOutputs().toLongArray()).contains(hers);
  }

  @Test
  void aFolderThatHisJobMakesAgainIsHers() {
    store.run(
        "bob job /claims/out",
        "bob start /claims/out/more",
        "ann rm /claims/out",
        "ann unshare /claims bob",
        "bob commit /claims/out/more");
    assertThat(store.refusal("bob put /claims/out/b")).contains("belongs to ann");
  }
}
