package org.deskfarm.core.store.state;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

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
}
