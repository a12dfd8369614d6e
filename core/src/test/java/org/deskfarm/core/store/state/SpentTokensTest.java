package org.deskfarm.core.store.state;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.IntStream;
import org.deskfarm.core.env.Identity;
import org.deskfarm.format.declared.TokenDigests;
import org.deskfarm.format.wire.GivenToken;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.Preparation;
import org.deskfarm.format.wire.StoreRecord;
import org.deskfarm.format.wire.TableChange;
import org.deskfarm.format.wire.TableToken;
import org.deskfarm.format.wire.TableWrite;
import org.junit.jupiter.api.Test;

final class SpentTokensTest {
  private static final Identity ANN = TypedStore.user("ann");

  private final TypedStore store = new TypedStore();
  private long job;

  @Test
  void aTableKeepsEveryTokenInFilesOfBoundedSize() {
    commit(true, "make");
    IntStream.range(0, 650).forEach(night -> commit(false, "night " + night));
    commit(true, "make again");
    commit(false, "last");
    store.restart();

    assertThat(IntStream.range(0, 650)).allMatch(night -> isSpent("ann", "night " + night));
    assertThat(List.of("make", "make again", "last")).allMatch(token -> isSpent("ann", token));
    assertThat(isSpent("bob", "last")).isFalse();
    assertThat(requireNonNull(TableFolder.of(table())).whole()).hasSize(1 + 7);
    assertThat(table().files()).allMatch(file -> file.manifest().getSerializedSize() < 5_000);
  }

  @Test
  void aTableCanDoWithoutAFileOfThemThatIsMissing() {
    IntStream.range(0, 150).forEach(night -> commit(night == 0, "night " + night));
    String lost = "/t/" + table().children().lastKey();
    var _ = store.catalogue.names.detach(lost);
    assertThat(store.notice("ann purge " + lost)).contains("forgotten the tokens");
    commit(false, "later");

    assertThat(requireNonNull(TableFolder.of(table())).whole()).hasSize(1 + 2);
    assertThat(List.of("night 99", "later")).allMatch(token -> isSpent("ann", token));
  }

  @Test
  void aDropsTokenOutlastsARestartAndSparesWhatComesNext() {
    commit(true, "make");
    drop("ann", "/t", "drop");
    store.restart();
    assertThat(isSpent("ann", "make")).isTrue();
    new TypedTables(store).create("ann", "/new", "row");
    store.run("ann mv /new /t");

    drop("ann", "/t", "drop");
    assertThat(TypedTables.rows(table())).containsExactly("row");
    assertThat(isSpent("ann", "make")).isFalse();
  }

  @Test
  void onlyThoseWhoMayRemoveATableDropIt() {
    commit(true, "make");
    store.run("ann share /t bob");
    assertThatThrownBy(() -> drop("bob", "/t", "drop")).hasMessageContaining("ann");
    assertThat(isSpent("bob", "drop")).isFalse();
  }

  @Test
  void theTokensOfDroppedTablesTakeBoundedMemory() {
    for (int each = 0; each < 30_000; each++) {
      drop("ann", "/" + "t".repeat(200) + each, "drop");
    }
    assertThat(store.catalogue.snapshot().stream().mapToLong(part -> part.size()).sum())
        .isBetween(3_000_000L, 4_500_000L);
  }

  private Inode table() {
    return store.catalogue.names.get("/t");
  }

  private boolean isSpent(String user, String token) {
    TableToken asked = TokenDigests.of(user, given(token)).build();
    return store.catalogue.tables().tokens().find("/t", asked, List.of()).isPresent();
  }

  private static GivenToken given(String token) {
    return GivenToken.newBuilder().setToken(token).build();
  }

  private void drop(String user, String path, String token) {
    var record = StoreRecord.newBuilder();
    record
        .getRemoveBuilder()
        .setPath(path)
        .getDropBuilder()
        .setIfPresent(true)
        .setToken(given(token));
    store.apply(TypedStore.user(user), record);
  }

  private void commit(boolean makes, String token) {
    Catalogue catalogue = store.catalogue;
    long found = catalogue.tables().commitAt("/t");
    TableChange change =
        TableChange.newBuilder()
            .setBaseCommit(makes ? 0 : found)
            .setReplacedCommit(found)
            .setInheritsTokens(true)
            .setToken(TokenDigests.of("ann", given(token)).setJob(++job))
            .build();
    TableWrite write = makes ? TableWrite.MAKES_TABLE : TableWrite.CHANGES_TABLE;
    catalogue.reserve(
        catalogue.planOutput("/t", ANN, true, write).toBuilder().setJob(job).build(), ANN);
    var written = new TableCommits.Written(job, List.of(), Manifest.getDefaultInstance(), false);
    catalogue.publish(
        "/t",
        "ann",
        catalogue.tables().files("/t", change, written),
        Preparation.getDefaultInstance());
  }
}
