package org.deskfarm.core.store.tags;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.deskfarm.core.store.state.TaggedTree;
import org.deskfarm.core.store.state.TypedStore;
import org.deskfarm.format.wire.Sharing;
import org.deskfarm.format.wire.Tag;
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
    assertThat(ofRemoved().getInputReadersList())
        .singleElement()
        .satisfies(set -> assertThat(set.getPrincipalsList()).containsExactly("ann", "bob"));
  }

  private Sharing ofRemoved() throws IOException {
    List<TagWalk.Made> made = new ArrayList<>();
    TagWalk.ofAll(store.catalogue).step(Integer.MAX_VALUE, made::add);
    var found = Sharing.newBuilder();
    for (TagWalk.Made each : made) {
      Tag tag = Tag.parseFrom(each.tag());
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
