package org.deskfarm.core.store.tags;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.store.state.Catalogue;
import org.deskfarm.core.store.state.Principals;
import org.deskfarm.core.store.state.TaggedTree;
import org.deskfarm.core.store.state.TypedStore;
import org.deskfarm.format.wire.Sharing;
import org.deskfarm.format.wire.StoreRecord;
import org.deskfarm.format.wire.Tag;
import org.deskfarm.format.wire.TaggedFolder;
import org.deskfarm.testing.KnownBug;
import org.deskfarm.testing.Rank;
import org.junit.jupiter.api.Test;

/** What a recovery brings back from the trash or a snapshot has only the rights in its tags. */
final class TaggedRightsTest {
  private final TypedStore store = new TypedStore();

  @Test
  void aRemovedPartKeepsTheLimitOfItsOutputAndTheClosureOfItsFolder() throws IOException {
    store.run("ann put /in a", "ann put /team a", "ann job /team/closed/out /in");
    store.run("ann unshare /team/closed bob", "ann rm /team/closed/out/a");
    Sharing tagged = ofRemoved();
    assertThat(tagged.getWithheldList()).containsExactly("bob");
    assertThat(tagged.getInputReaders(0).getPrincipalsList()).containsExactly("ann");
  }

  @Test
  void aSnapshotKeepsTheLimitOfAColleaguesOutput() throws IOException {
    store.run("bob put /in a", "bob share /in ann", "ann put /team a", "ann share-write /team bob");
    store.run("bob job /team/out /in", "ann snapshot /team", "ann purge /team/out");
    // On the file, since the folders above it come back as Ann's, and she would pass theirs.
    assertThat(
            tags().stream()
                .flatMap(tag -> tag.getFilesList().stream())
                .filter(file -> file.getOwner().equals("bob"))
                .flatMap(file -> file.getSharing().getInputReadersList().stream()))
        .singleElement()
        .satisfies(set -> assertThat(set.getPrincipalsList()).containsExactly("ann", "bob"));
  }

  /** Or it would come back as a place of his own, to write in when he is no longer welcome. */
  @Test
  void aGuestsOutputIsMarkedAsAnOutputThoughItHasNoLimit() throws IOException {
    store.run("ann put /team a", "ann share-write /team bob", "bob job /team/out");
    List<TaggedFolder> folders = new ArrayList<>();
    tags().forEach(tag -> folders.addAll(tag.getFoldersList()));
    assertThat(folders)
        .filteredOn(folder -> folder.getName().equals("out"))
        .isNotEmpty()
        .allSatisfy(
            folder ->
                assertThat(folder.getSharing().getInputReadersList())
                    .singleElement()
                    .satisfies(
                        set ->
                            assertThat(set.getPrincipalsList())
                                .containsExactly(Principals.EVERYONE)));
  }

  @Test
  void aWritersFilesComeBackAtHisCharge() throws IOException {
    store.run("ann put /team a", "ann share-write /team bob", "bob put /team/b");
    assertThat(salvaged().names.get("/recovered/team/b").payer).isEqualTo("bob");
  }

  @Test
  void whatIsLeftOfASnapshotDoesNotPassForIt() throws IOException {
    store.run("ann put /claims oct dec", "ann snapshot /claims", "ann purge /claims/dec");
    Catalogue after = salvaged();
    assertThat(after.exists("/recovered-trash/claims@q")).isFalse();
    assertThat(after.exists("/recovered-trash/claims@q-remains/dec")).isTrue();
  }

  @Test
  @KnownBug(
      slug = "recovery_loses_snapshot",
      rank = Rank.LOST_DATA,
      summary =
          "A snapshot that a recovery's catalogue lacks doesn't come back. Its files do, but"
              + " nothing says which of the live ones it had.",
      failsWith = "the snapshot's unchanged file")
  void aSnapshotComesBackWhole() throws IOException {
    store.run("ann put /claims oct dec", "ann snapshot /claims", "ann purge /claims/dec");
    Catalogue after = salvaged();
    assertThat(List.of("/claims@q/oct", "/recovered/claims@q/oct", "/recovered-trash/claims@q/oct"))
        .as("the snapshot's unchanged file")
        .anyMatch(path -> after.names.findReadable(path) != null);
  }

  /** A new catalogue, with all that the tags tell of. */
  private Catalogue salvaged() throws IOException {
    var record = StoreRecord.newBuilder();
    for (Tag tag : tags()) {
      record
          .getSalvageBuilder()
          .addFoundBuilder()
          .addAllFiles(tag.getFilesList())
          .addAllFolders(tag.getFoldersList());
    }
    var catalogue = new Catalogue();
    catalogue.apply(record.build(), new Identity(Identity.Role.ADMIN, "it"), 1_000);
    return catalogue;
  }

  private List<Tag> tags() throws IOException {
    List<TagWalk.Made> made = new ArrayList<>();
    TagWalk.ofAll(store.catalogue).step(Integer.MAX_VALUE, made::add);
    List<Tag> tags = new ArrayList<>();
    for (TagWalk.Made each : made) {
      tags.add(Tag.parseFrom(each.tag()));
    }
    return tags;
  }

  private Sharing ofRemoved() throws IOException {
    var found = Sharing.newBuilder();
    for (Tag tag : tags()) {
      tag.getFilesList().stream()
          .filter(file -> file.getParent() == TaggedTree.TRASH)
          .forEach(file -> found.mergeFrom(file.getSharing()));
      tag.getFoldersList().stream()
          .filter(folder -> folder.getParent() == TaggedTree.TRASH)
          .forEach(folder -> found.mergeFrom(folder.getSharing()));
    }
    return found.build();
  }
}
