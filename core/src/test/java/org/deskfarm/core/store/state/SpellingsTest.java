package org.deskfarm.core.store.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.deskfarm.core.store.state.TypedStore.user;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SpellingsTest {
  private static final String COMPOSED = "r\u00e9gl\u00e9";
  private static final String APART = "re\u0301gle\u0301";
  private static final List<String> ALL = List.of(COMPOSED, APART, "r\u00e9gle\u0301");

  private final TypedStore store = new TypedStore();

  @ParameterizedTest
  @ValueSource(strings = {"?", "*", "[s]", "{s}", "["})
  void aNameThatLooksLikeAPatternMeansItselfInEverySpelling(String sign) {
    for (String stored : ALL) {
      store.run("ann put /in " + stored + sign + " " + COMPOSED + "s");
      for (String typed : ALL) {
        assertThat(
                store
                    .catalogue
                    .selection(user("ann"))
                    .input(List.of("/in/" + typed + sign))
                    .named())
            .containsExactly("/in/" + stored + sign);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"ann put /in x/A/a x/B/b", "ann sync /in x/A x/B", "ann sync /in A/a B/b"})
  void noFolderGetsTwoSpellingsOfOneName(String command) {
    store.run("ann put /in old");
    for (String one : ALL) {
      for (String other : ALL.stream().filter(each -> !each.equals(one)).toList()) {
        assertThat(store.refusal(command.replace("A", one).replace("B", other)))
            .contains("accents written in two ways");
      }
    }
  }

  @Test
  void aSyncTakesTheSpellingThatTheFolderHasByThen() {
    store.run("ann put /in " + APART + "/a", "ann sync /in " + COMPOSED + "/b");
    assertThat(store.catalogue.selection(user("ann")).matches("/in/*/*").keySet())
        .containsExactly("/in/" + APART + "/a", "/in/" + APART + "/b");
  }

  @Test
  void aClosedPartStaysClosedWhenItIsReplacedInAnotherSpelling() {
    store.run(
        "ann put /in " + APART + "/a", "ann share /in bob", "ann unshare /in/" + APART + " bob");
    for (String next : ALL) {
      store.run("ann put /in open " + next + "/a");
      assertThat(store.reads("bob", "/in/open")).isTrue();
      assertThat(store.reads("bob", "/in/" + next)).isFalse();
    }
  }
}
