package org.deskfarm.core.store.state;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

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
}
