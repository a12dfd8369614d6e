package org.deskfarm.core.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Recipe;
import org.deskfarm.format.wire.Term;
import org.junit.jupiter.api.Test;

class SumPlanTest {
  private final PeerChooser peers =
      new PeerChooser("up", () -> 0, new SplittableRandom(1), _ -> false);

  @Test
  void onlyAWideRebuildIsHasty() {
    assertThat(new Resumption(0, recipe(32), Set.of()).hasty()).isTrue();
    assertThat(new Resumption(0, recipe(8), Set.of()).hasty()).isFalse();
  }

  @Test
  void aBranchingSumAsksFewHoldersForEachTermOnceAndTheSameOnesAgain() {
    List<Term> terms = recipe(32).getTermsList();

    Map<Contact, List<Term>> shares = SumPlan.shares(peers, terms, true);

    assertThat(shares).hasSize(5);
    assertThat(shares.values().stream().flatMap(List::stream).map(Term::getObject))
        .containsExactlyInAnyOrderElementsOf(terms.stream().map(Term::getObject).toList());
    assertThat(SumPlan.shares(peers, terms, true)).containsOnlyKeys(shares.keySet());
    assertThat(SumPlan.shares(peers, terms, false)).hasSize(32);
  }

  private static Recipe recipe(int terms) {
    var recipe = Recipe.newBuilder();
    for (int id = 1; id <= terms; id++) {
      recipe
          .addTermsBuilder()
          .addHolders(Contact.newBuilder().setName("pc" + id).setFloor("up"))
          .getObjectBuilder()
          .setId(id);
    }
    return recipe.build();
  }
}
