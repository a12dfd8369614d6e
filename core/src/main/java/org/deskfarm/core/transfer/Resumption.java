package org.deskfarm.core.transfer;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.deskfarm.format.wire.HolderFailure;
import org.deskfarm.format.wire.Locate;
import org.deskfarm.format.wire.Location;
import org.deskfarm.format.wire.Locations;
import org.deskfarm.format.wire.Recipe;
import org.jspecify.annotations.Nullable;

/**
 * Decides how a rebuild carries on from the byte that it has reached when a source leaves. Every
 * recipe gives the same bytes, and in a storm few rebuilds would keep all of their 32 sources to
 * the end (journal/resuming-rebuilds.md).
 *
 * <p>A source that leaves has not vouched for its last bytes, so the result must have checksums of
 * its own. New parity has none.
 */
public final class Resumption {
  private static final int MANY_TERMS = 24;

  private final long object;
  private final List<String> failed;
  private final Set<String> gone = new LinkedHashSet<>();
  private Recipe recipe;

  /** As of the last try. One peer may hold several blocks of a race. */
  private int goneBefore;

  Resumption(long object, Recipe recipe, Set<String> failed) {
    this.failed = List.copyOf(failed);
    this.object = object;
    this.recipe = recipe;
  }

  public Recipe recipe() {
    return recipe;
  }

  /** So wide a recipe often has a sleeper among its sources, and its group has blocks to spare. */
  public boolean hasty() {
    return recipe.getTermsCount() >= MANY_TERMS;
  }

  /** A spare has taken this holder's place. */
  public void doesWithout(HolderFailure failure) {
    gone.add(failure.getPeer());
  }

  /** False if a copy was bad, since the bytes so far may then be wrong. */
  public boolean survives(HolderFailure failure) {
    recipe = SumPlan.after(failure, recipe);
    gone.add(failure.getPeer());
    boolean isNews = gone.size() > goneBefore;
    goneBefore = gone.size();
    return failure.getObject() == 0 && isNews;
  }

  /**
   * What to ask the leader before carrying on, if a term has lost its last holder or the spares are
   * spent.
   */
  public @Nullable Locate question() {
    return recipe.getSparesCount() == 0
            && recipe.getTermsList().stream().allMatch(term -> term.getHoldersCount() > 0)
        ? null
        : Locate.newBuilder().addObjects(object).addAllAvoid(failed).addAllAvoid(gone).build();
  }

  /** False if the answer has no recipe. */
  public boolean learn(Locations answer) {
    for (Location location : answer.getLocationsList()) {
      if (location.hasRecipe()) {
        recipe = location.getRecipe();
        return true;
      }
    }
    return false;
  }
}
