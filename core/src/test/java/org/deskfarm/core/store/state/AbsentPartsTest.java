package org.deskfarm.core.store.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.deskfarm.testing.KnownBug;
import org.deskfarm.testing.Rank;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rights to a part of a folder, while the part is missing, in the trash or moved. */
final class AbsentPartsTest {
  private static final String WITHOUT = "it put /c o/a";
  private static final String WITH = "it put /c m/a o/a";

  private final TypedStore store = new TypedStore();

  @BeforeEach
  void load() {
    store.run("ann put /c m/a m/b o/a");
  }

  @ParameterizedTest
  @ValueSource(strings = {WITH, "ann sync /c m/a", "ann put /c/m/a"})
  void aSharedPartComesBackShared(String load) {
    store.run("ann share /c/m nurse", WITHOUT, WITHOUT);
    store.restart();
    store.run(load);
    assertThat(readers("/c/m/a")).containsExactly("ann", "nurse");
  }

  @ParameterizedTest
  @ValueSource(strings = {WITH, "ann sync /c m/a", "ann put /c/m/a"})
  void aReadOnlyFileDoesNotComeBackWritable(String load) {
    store.run("ann share-write /c bob", "ann share /c nurse");
    store.run("ann unshare /c/m/a bob", "ann share /c/m/a bob");
    store.run("ann unshare /c/m/a nurse", "ann share /c/m/a nurse", WITH);
    assertThat(readers("/c/m/a")).containsExactly("ann", "bob", "nurse");
    store.run(WITHOUT, load);
    assertThat(store.refusal("bob put /c/m/a")).isNotEmpty();
    assertThat(readers("/c/m/a")).containsExactly("ann", "nurse");
  }

  @Test
  void aReadOnlyFolderComesBackReadOnly() {
    store.run("ann share-write /c bob", "ann unshare /c/m bob", "ann share /c/m bob");
    store.run(WITHOUT, WITH);
    assertThat(store.refusal("bob put /c/m/a")).contains("may not write");
    assertThat(readers("/c/m/a")).containsExactly("ann", "bob");
  }

  @ParameterizedTest
  @ValueSource(strings = {"/c/m", "/c/m/x"})
  void aLatePartIsPutAsIfItsNameWereFree(String shared) {
    store.run("ann put /c m/x/a o/a", "ann share " + shared + " nurse", WITHOUT);
    assertThat(store.refusal("bob put-new /c/m x/a")).isNotEmpty();
    store.run("ann put-new /c/m x/a");
    assertThat(readers("/c/m/x/a")).containsExactly("ann", "nurse");
    assertThat(store.refusal("ann put-new /c/m x/b")).contains("exists already");
  }

  @ParameterizedTest
  @ValueSource(strings = {"/c", "/c/*", "/c/*/*"})
  void aMissingPartStopsNoReaderOfTheRest(String typed) {
    store.run("ann share /c bob", "ann unshare /c/m bob", "ann share /c/m nurse", WITHOUT);
    assertThat(readers(typed)).contains("ann", "bob");
    assertThat(readers("/c/m")).containsExactly("ann", "nurse");
    store.run(WITH);
    assertThat(readers(typed)).doesNotContain("bob");
  }

  @Test
  @KnownBug(
      slug = "leftover_folder_refuses_sound_work",
      rank = Rank.BROKEN_PROMISE,
      summary =
          "While a closed part is missing and a folder within it is shared, the readers of the rest"
              + " can't read the whole folder.",
      failsWith = "could not find the following")
  void norDoesOneThatHasASharedFolderWithinIt() {
    store.run("ann put /c m/x/a o/a", "ann share /c bob", "ann unshare /c/m bob");
    store.run("ann share /c/m/x nurse", WITHOUT);
    assertThat(readers("/c")).contains("bob");
  }

  @Test
  @KnownBug(
      slug = "leftover_folder_refuses_move_and_job",
      rank = Rank.BROKEN_PROMISE,
      summary =
          "The empty folder that stands for a missing shared part refuses an `mv` or a job's output"
              + " to its name, and readers of the rest of a snapshot. A put that fills it leaves it"
              + " in the trash.",
      failsWith = "exists already")
  void aMissingPartCanBeMovedIntoPlace() {
    store.run("ann share /c/m nurse", WITHOUT, "ann put /staged a", "ann mv /staged /c/m");
    assertThat(readers("/c/m/a")).contains("ann");
  }

  @Test
  void aGivenPartComesBackAsItsOwners() {
    store.run("it chown /c/m bob", "bob unshare /c/m ann", "bob share /c/m nurse", WITHOUT, WITH);
    assertThat(readers("/c/m/a")).containsExactly("bob", "nurse");
  }

  @Test
  void aMissingPartsGrantGoesWithTheFolderToItsNewOwner() {
    store.run("ann share /c/m nurse", WITHOUT, "ann chown /c bob", WITH);
    assertThat(readers("/c/m/a")).containsExactly("bob", "nurse");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ann unshare /c @ward", "ann unshare /c/m @ward", "it ungroup ward"})
  void aRightThatIsTakenAwayMeanwhileStaysAway(String withdrawal) {
    String ward = Principals.ofGroup("ward");
    store.run("it group ward nurse", "ann share /c/m " + ward, WITHOUT);
    store.run(withdrawal.replace("@ward", ward), "it group ward nurse", WITH);
    assertThat(readers("/c/m/a")).containsExactly("ann");
  }

  @Test
  void norDoesItComeBackWithAnEarlierVersionThatLackedThePart() {
    store.run("ann share /c/m nurse", WITHOUT, WITH, "ann unshare /c/m nurse");
    store.run("ann mv /c /bad", "ann restore /c", WITH);
    assertThat(readers("/c/m/a")).containsExactly("ann");
  }

  @Test
  void aMissingPartsOwnerCanUnshareIt() {
    store.run(
        "ann chown /c/m bob", "bob share /c/m nurse", WITHOUT, "bob unshare /c/m nurse", WITH);
    assertThat(readers("/c/m/a")).containsExactly("ann", "bob");
  }

  @Test
  void aRestoreUnderANewNameIsFollowedAsAMoveIs() {
    store.run("ann share /c/m nurse", "ann rm /c/m", "ann rm /c", "ann restore /c /kept");
    store.run("ann unshare /kept nurse", "ann restore /c/m /kept/m");
    assertThat(readers("/kept/m/a")).containsExactly("ann");
  }

  @Test
  void whatLeftTheLiveFolderDoesNotFollowAnOldVersionThatIsRestoredBesideIt() {
    store.run("ann put /c m/a", "ann share /c/m nurse", "ann rm /c/m", "ann restore /c /old");
    store.run("ann unshare /old nurse", "ann restore /c/m");
    assertThat(readers("/c/m/a")).containsExactly("ann", "nurse");
  }

  @Test
  void itStillFollowsTheLiveFolder() {
    store.run("ann put /c m/a", "ann share /c/m nurse", "ann rm /c/m", "ann restore /c /old");
    store.run("ann mv /c /kept", "ann unshare /kept nurse", "ann restore /c/m /kept/m");
    assertThat(readers("/kept/m/a")).containsExactly("ann");
  }

  @Test
  void andSoDoesWhatLeftTheOldVersion() {
    store.run("ann share /c/m nurse", "ann rm /c/m", "ann put /c o/a", "ann restore /c /old");
    store.run("ann mv /c /kept", "ann unshare /kept nurse", "ann restore /c/m /kept/m");
    assertThat(readers("/kept/m/a")).containsExactly("ann");
  }

  @Test
  void aWriterCannotOpenAFileByMovingItToAMissingPart() {
    store.run("ann share-write /c bob", "ann share /c/m nurse", WITHOUT);
    assertThat(store.refusal("bob mv /c/o /c/m")).contains("exists already");
    assertThat(store.refusal("bob mv /c/o/a /c/m/a")).contains("alone may move it");
    store.run("bob mv /c/o /c/p");
  }

  @Test
  void anOutputInAMissingPartKeepsItsLimits() {
    store.run("ann share /c/m nurse", WITHOUT, "ann put /private a", "ann job /c/m/out /private");
    assertThat(readers("/c/m/out/a")).containsExactly("ann");
  }

  @ParameterizedTest
  @ValueSource(strings = {"/c", "/c/m"})
  void aRightThatWasLoweredComesBackLowered(String replaced) {
    store.run("ann share-write /c/m bob", "ann put " + replaced + " m/a", "ann share /c/m bob");
    store.run("ann purge " + replaced, "ann restore " + replaced);
    assertThat(store.refusal("bob put /c/m/new")).contains("may not write");
    assertThat(readers("/c/m/a")).containsExactly("ann", "bob");
  }

  @ParameterizedTest
  @ValueSource(strings = {"/c/health", "/health"})
  void unshareReachesWhatLeftTheFolderUnderItsOldName(String renamed) {
    store.run("ann share /c bob", "ann rm /c/m/a", "ann rm /c/o/a");
    store.run("ann mv /c/m /c/n", "ann mv /c/n " + renamed);
    store.restart();
    store.run("ann unshare " + renamed + " bob", "ann restore /c/m/a", "ann restore /c/o/a");
    assertThat(readers("/c/m/a")).containsExactly("ann");
    assertThat(readers("/c/o/a")).containsExactly("ann", "bob");
  }

  @ParameterizedTest
  @ValueSource(strings = {"/d/health", "/d/health/a"})
  void andThePartInAnEarlierVersionOfTheFolderAbove(String closed) {
    store.run("ann share /c bob", "ann put /c m/a o/a", "ann mv /c/m /c/health", "ann mv /c /d");
    store.restart();
    store.run("ann unshare " + closed + " bob", "ann restore /c");
    assertThat(readers("/c/m/a")).containsExactly("ann");
    assertThat(readers("/c/o/a")).containsExactly("ann", "bob");
  }

  @ParameterizedTest
  @ValueSource(strings = {"writer mv /c/m /c/n", "writer rm /c/m"})
  void anOutputStaysClosedIfItsFolderGoesWhileTheJobRuns(String change) {
    store.run("ann share /c bob", "ann share-write /c writer", "ann unshare /c/m bob");
    store.run("ann start /c/m/out /c/o", change);
    store.restart();
    store.run("ann commit /c/m/out");
    assertThat(readers("/c/m/out")).containsExactly("ann");
  }

  private List<String> readers(String path) {
    return Stream.of("ann", "bob", "nurse").filter(user -> store.reads(user, path)).toList();
  }
}
