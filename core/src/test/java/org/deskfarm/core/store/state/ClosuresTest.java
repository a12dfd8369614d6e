package org.deskfarm.core.store.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.Stream;
import org.deskfarm.core.env.Identity;
import org.deskfarm.format.wire.StampedFile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What was closed stays closed, until its owner opens it. */
final class ClosuresTest {
  private final TypedStore store = new TypedStore();

  @BeforeEach
  void store() {
    store.run(
        "ann put /claims medical/a medical/b motor/a", "ann put /team a", "ann share /team bob");
  }

  @Test
  void aSyncKeepsAnEmptiedFolderThatHasRights() {
    store.run("ann share /claims bob", "ann unshare /claims/medical bob");
    store.run("ann sync /claims -medical/a -medical/b -motor/a", "ann sync /claims medical/c");
    assertThat(store.reads("bob", "/claims/medical/c")).isFalse();
    assertThat(store.catalogue.exists("/claims/motor")).isFalse();
  }

  @Test
  void whatAnUpgradeLeftOpenTakesTheRightsOfTheFolderThatItIsMovedTo() {
    new Rights(store.catalogue.names).openToEveryone();
    store.run("ann put /private a", "ann mv /claims /private/old", "ann mv /team /renamed");
    assertThat(store.reads("cat", "/private/old")).isFalse();
    assertThat(store.reads("cat", "/renamed")).isTrue();
  }

  @Test
  void aPutInPlaceOfAGuestsOutputKeepsItsLimits() {
    store.run("ann share-write /team bob", "ann share /team cat", "bob put /his a");
    store.run("bob job /team/out /his", "ann put /team out/a");
    assertThat(store.reads("cat", "/team/out")).isFalse();
    store.run("ann share /team/out cat");
    assertThat(store.reads("cat", "/team/out")).isTrue();
  }

  @Test
  void andItStaysHisIfHePutsIt() {
    store.run("ann share-write /team bob", "bob put /his a", "bob job /team/out /his");
    for (String put : List.of("bob put /team/out a", "bob put /team out/a")) {
      store.run(put);
      assertThat(store.reads("ann", "/team/out")).isFalse();
    }
    store.run("ann unshare /team bob");
    assertThat(store.refusal("bob put /team/out/more")).contains("may not write");
  }

  @ParameterizedTest
  @CsvSource({"it put /team out/a", "it put /team/out a", "it sync /team a"})
  void orIfAnAdministratorDoes(String correction) {
    store.run("ann share-write /team bob", "bob put /his a", "bob job /team/out /his");
    store.run("bob job /his/out /his", "bob rm /team/a", "bob mv /his/out/a /team/a", correction);
    for (String file : List.of("/team/out/a", "/team/a")) {
      if (store.catalogue.exists(file)) {
        assertThat(store.reads("ann", file)).as(file).isFalse();
        assertThat(store.reads("bob", file)).as(file).isTrue();
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "it sync /team out/b",
    "it sync /team out/a",
    "it put /team/out/b",
    "it put /team/out/a"
  })
  void butNotEvenAnAdministratorAddsToIt(String addition) {
    store.run("ann share-write /team bob", "bob put /his a", "bob job /team/out /his");
    assertThat(store.refusal(addition)).contains("belongs to bob, who alone may add");
    store.run("ann unshare /team bob");
    assertThat(store.refusal(addition)).contains("belongs to bob, who alone may add");
    assertThat(store.catalogue.exists("/team/out/b")).isFalse();
  }

  @ParameterizedTest
  @CsvSource({
    "cat put /team/out a, /team/out/a",
    "cat put /team out/a, /team/out/a",
    "it put /team out/a, /team/out/a",
    "it sync /team a, /team/a"
  })
  void butNotOnceHeIsShutOutOfTheFolder(String put, String file) {
    store.run("ann share-write /team bob", "ann share-write /team cat", "bob put /his a");
    store.run("bob share /his cat", "bob job /team/out /his", "bob share /team/out dan");
    store.run("bob job /his/out /his", "bob rm /team/a", "bob mv /his/out/a /team/a");
    store.run("ann unshare /team bob", put);
    for (String user : List.of("ann", "bob", "cat", "dan")) {
      assertThat(store.reads(user, file)).as(user).isEqualTo(user.equals("cat"));
    }
  }

  @Test
  void aWriterWhoseReplacementWouldRemoveAnothersOutputIsToldOfIt() {
    store.run("ann share-write /team bob", "ann share-write /team cat");
    store.run("bob put /his a", "bob job /team/out /his");
    assertThat(store.refusal("cat put /team a")).contains("/team/out", "bob");
    store.run("cat sync /team b", "ann put /team a");
  }

  @Test
  void theRightsToAPartOfASnapshotAreThoseToAllOfIt() {
    store.run("ann snapshot /team");
    var rights = new Rights(store.catalogue.names);
    var ann = new Identity(Identity.Role.USER, "ann");
    assertThat(rights.report("/team@q/a", ann).build())
        .isEqualTo(rights.report("/team@q", ann).build());
    assertThatThrownBy(() -> rights.report("/team@q/none", ann)).hasMessageContaining("exist");
  }

  @Test
  void anAdministratorCanLetAnOwnerIntoHerSnapshot() {
    store.run("ann share-write /team bob", "bob put /his a", "bob job /team/out /his");
    store.run("it snapshot /team", "ann rm /team/out");
    assertThat(store.refusal("ann share /team@q ann")).isNotEmpty();
    store.run("it share /team@q ann");
    assertThat(store.reads("ann", "/team@q")).isTrue();
  }

  @Test
  void andCanShutHerOutAgain() {
    store.run("ann share-write /team bob", "bob put /his a", "bob job /team/out /his");
    store.run("it snapshot /team", "it share /team@q ann");
    store.restart();
    assertThat(store.reads("ann", "/team@q")).isTrue();
    store.run("it unshare /team@q ann");
    assertThat(store.reads("ann", "/team@q")).isFalse();
  }

  @Test
  void butNotOutOfOneThatSheCouldReadWhenItWasMade() {
    store.run("ann share-write /team bob", "bob put /his a", "bob job /team/out /his");
    store.run("bob share /team/out ann", "it snapshot /team", "bob unshare /team/out ann");
    store.run("it share /team@q ann", "it unshare /team@q ann");
    assertThat(store.reads("ann", "/team@q")).isTrue();
  }

  @Test
  void anAdministratorsSnapshotOpensNoGuestsOutputToTheFoldersOwner() {
    store.run("ann share-write /team bob", "bob put /his a", "bob job /team/out /his");
    store.run("it snapshot /team");
    assertThat(store.reads("ann", "/team@q/out")).isFalse();
    store.run("ann rm /team/out");
    assertThat(store.reads("ann", "/team@q/out")).isFalse();
  }

  @Test
  void butAGuestCannotShutHerOutOfHerOwnSnapshot() {
    store.run("ann share-write /team bob", "bob job /team/out /team/a", "ann snapshot /team");
    store.run("bob unshare /team/out ann");
    assertThat(store.reads("ann", "/team@q")).isTrue();
  }

  @Test
  void unsharingAPartThatWasSharedByNameClosesIt() {
    store.run("ann share /claims/medical bob", "ann unshare /claims/medical bob");
    store.run("ann share /claims bob");
    assertThat(store.reads("bob", "/claims/medical")).isFalse();
  }

  @Test
  void aGivenPartKeepsItsOwnerAndHisRightsThroughAReplacement() {
    store.run("it chown /claims/medical bob", "bob unshare /claims/medical ann");
    store.run("bob share /claims/medical nurse", "it put /claims medical/c motor/a");
    assertThat(
            Stream.of("ann", "bob", "nurse").filter(user -> store.reads(user, "/claims/medical/c")))
        .containsExactly("bob", "nurse");
  }

  @Test
  void aRestoreIntoAMissingPartLeavesItClosed() {
    store.run(
        "ann share /claims bob", "ann put /claims/medical/a", "ann unshare /claims/medical bob");
    store.run(
        "ann put /claims motor/a", "ann restore /claims/medical/a", "ann put /claims medical/c");
    assertThat(store.reads("bob", "/claims/medical/c")).isFalse();
  }

  @Test
  void aKeptStateGivesNoRemovedFolderBack() {
    store.run(
        "ann chown /claims/motor bob", "bob keep /claims/motor/state", "ann rm /claims/motor");
    store.run("bob kept /claims/motor/state", "ann put /claims/motor/new");
    assertThat(store.reads("bob", "/claims/motor/new")).isFalse();
  }

  @Test
  void aSyncPassesOverAGuestsClosedOutputAndCannotChangeIt() {
    store.run("ann share-write /team bob", "ann share-write /team loader", "bob put /his a");
    store.run("bob job /team/out /his", "ann sync /team b", "loader sync /team c -out/a");
    assertThat(store.refusal("loader sync /team out/a")).contains("belongs to bob");
    assertThat(store.reads("bob", "/team/out/a")).isTrue();
    assertThat(
            Reads.stamps("/team", store.catalogue, TypedStore.user("ann"))
                .next()
                .getStamps()
                .getFilesList())
        .extracting(StampedFile::getName)
        .containsExactly("a", "b", "c");
  }

  @Test
  void aPartCanBeClosedBeforeItsFolderIsShared() {
    store.run("ann unshare /claims/medical bob");
    String notice = store.notice("ann share /claims bob");
    assertThat(store.reads("bob", "/claims/medical")).isFalse();
    assertThat(notice).contains("leaves out /claims/medical");
  }

  @Test
  void unsharingNamesAPartThatAGroupStillReads() {
    store.run("it group team bob", "ann share /claims bob", "ann share /claims/medical @team");
    assertThat(store.notice("ann unshare /claims bob"))
        .isEqualTo("bob can still read /claims/medical, which is shared with team.");
  }

  @Test
  void anEarlierVersionComesBackClosed() {
    store.run(
        "ann share /claims bob", "ann put /claims/medical c", "ann unshare /claims/medical bob");
    store.run("ann mv /claims/medical /wrong", "ann restore /claims/medical");
    assertThat(store.reads("bob", "/claims/medical/a")).isFalse();
  }

  @Test
  void aFolderThatARestoreMakesAgainIsClosedToAllThatFollows() {
    store.run(
        "ann share /claims bob", "ann unshare /claims/medical bob", "ann put /claims/medical/c");
    store.run(
        "ann rm /claims/medical/a",
        "ann rm /claims/medical/b",
        "ann rm /claims/medical/c",
        "ann rm /claims/medical");
    store.run(
        "ann restore /claims/medical/a",
        "ann restore /claims/medical/b",
        "ann restore /claims/medical/c /claims/c",
        "ann put /claims/medical/d");
    assertThat(List.of("medical/a", "medical/b", "c", "medical/d"))
        .noneMatch(name -> store.reads("bob", "/claims/" + name));
  }

  @Test
  void aPartKeepsItsOutputsLimit() {
    store.run("ann job /team/out /claims", "ann mv /team/out/a /team/moved");
    store.run(
        "ann job /team/next /claims",
        "ann rm /team/next/a",
        "ann restore /team/next/a /team/restored");
    assertThat(List.of("/team/moved", "/team/restored"))
        .noneMatch(path -> store.reads("bob", path));
    store.run("ann share /team bob");
    assertThat(store.reads("bob", "/team")).isTrue();
  }

  @Test
  void aShareThatWasTakenBackLeavesNothingInOutputs() {
    store.run(
        "ann job /ann/out /claims",
        "ann job /ann/next /claims",
        "ann share /ann *",
        "ann rm /ann/next/a",
        "ann unshare /ann *");
    store.run("ann mv /ann/out /team/out", "ann restore /ann/next/a /team/part");
    assertThat(List.of("/team/out", "/team/part")).noneMatch(path -> store.reads("bob", path));
  }

  @Test
  void aNewGroupGetsNoOutputOfTheOneThatHadItsName() {
    store.run(
        "it group audit cy",
        "ann share /claims @audit",
        "ann job /team/out /claims",
        "ann job /team/next /claims");
    store.run(
        "ann rm /team/next/a",
        "ann start /team/late /claims",
        "it ungroup audit",
        "it group audit bob");
    store.run("ann commit /team/late", "ann restore /team/next/a /team/part");
    assertThat(List.of("/team/out", "/team/late", "/team/part"))
        .noneMatch(path -> store.reads("bob", path));
  }

  @Test
  void joiningAGroupOpensNothingThatHadLeftItsFolder() {
    store.run(
        "it group team bob",
        "ann share /claims @team",
        "ann snapshot /claims",
        "ann purge /claims/medical",
        "it group team cy");
    assertThat(store.reads("cy", "/claims")).isTrue();
    assertThat(store.reads("cy", "/claims@q")).isFalse();
  }

  @Test
  void aNewOwnerGetsTheFoldersTrashThroughItsReplacements() {
    store.run("ann rm /claims/motor", "ann put /claims a", "ann put /claims b");
    store.restart();
    assertThat(store.notice("it chown /claims bob")).isEmpty();
    for (String restore : List.of("/claims /second", "/claims /first", "/claims/motor /motor")) {
      assertThat(store.refusal("ann restore " + restore)).contains("nothing of yours");
      store.run("bob restore " + restore);
    }
  }

  @Test
  void aNewOwnerGetsNothingOfAnEarlierFolderOfThatName() {
    store.run(
        "ann snapshot /claims",
        "ann rm /claims/motor",
        "ann rm /claims",
        "ann put /claims template");
    assertThat(store.notice("ann chown /claims bob")).contains("/claims@q", "Older trash");
    assertThat(store.reads("bob", "/claims@q")).isFalse();
    for (String restore : List.of("/claims /first", "/claims/motor /motor")) {
      assertThat(store.refusal("bob restore " + restore)).contains("nothing of yours");
      store.run("ann restore " + restore);
    }
  }

  @Test
  void aFolderThatARecoveryMadeIsNotCommonOnceItIsMovedBack() {
    store.catalogue.names.attach(
        "/recovered-trash/work/a", Inode.folder("ann", 0), Inode.SHARED, false);
    store.run("it mv /recovered-trash/work /work");
    assertThat(store.refusal("bob put /work/b")).startsWith("/work belongs to ann");
  }

  @ParameterizedTest
  @CsvSource({
    "put /claims motor/a, put /claims medical/a",
    "put /claims motor/a, put /claims/medical/a",
    "sync /claims -medical/a, sync /claims medical/a",
    "sync /claims -medical/a -medical/b, sync /claims medical/a"
  })
  void aPartThatWasMissingForSomeNightsComesBackClosed(String without, String with) {
    store.run(
        "ann share /claims bob",
        "ann unshare /claims/medical/a bob",
        "ann " + without,
        "ann " + without);
    assertThat(store.reads("bob", "/claims")).isTrue();
    store.restart();
    store.run("ann " + with);
    assertThat(store.reads("bob", "/claims/medical/a")).isFalse();
    store.run("ann share /claims/medical/a bob", "ann " + without, "ann " + with);
    assertThat(store.reads("bob", "/claims")).isTrue();
  }
}
