package org.deskfarm.transfer;

import java.io.IOException;
import java.io.InterruptedIOException;
import org.deskfarm.core.env.Requests;
import org.deskfarm.core.transfer.Resumption;
import org.deskfarm.format.wire.Locate;
import org.deskfarm.format.wire.Recipe;
import org.deskfarm.net.BulkStream;

/** An object that is rebuilt by one {@link Sum} after another, as a {@link Resumption} says. */
final class ResumedSum implements Bytes {
  private final Holders holders;
  private final Requests requests;
  private final Resumption resumption;
  private final long length;
  private long reached;

  ResumedSum(Holders holders, Requests requests, Resumption resumption, long length) {
    this.holders = holders;
    this.requests = requests;
    this.resumption = resumption;
    this.length = length;
  }

  @Override
  public void writeTo(BulkStream.Sink sink) throws IOException {
    while (true) {
      try {
        rest().countedBy(count -> reached += count).writeTo(sink);
        return;
      } catch (Sum.TermFailed e) {
        if (!resumption.survives(e.failure()) || !hasRecipe()) {
          throw e;
        }
      }
    }
  }

  private Bytes rest() {
    Recipe recipe = resumption.recipe();
    return recipe.getSparesCount() > 0
        ? new BlockRace(holders, recipe, reached, length, resumption::doesWithout)
        : new Sum(holders, recipe, reached, length).hasty(resumption.hasty());
  }

  private boolean hasRecipe() throws IOException {
    Locate question = resumption.question();
    try {
      return question == null
          || resumption.learn(
              Fetch.locate(requests, question.getObjectsList(), question.getAvoidList()));
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }
}
