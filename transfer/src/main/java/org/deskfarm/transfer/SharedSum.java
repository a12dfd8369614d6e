package org.deskfarm.transfer;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.deskfarm.format.wire.Delivery;
import org.deskfarm.format.wire.Recipe;
import org.deskfarm.format.wire.Term;
import org.deskfarm.net.BulkStream;

/**
 * A recipe's sum, and from the same reading of its terms, parity objects for other peers. Unlike a
 * {@link Sum}, it has every term sent here. A target that fails is left out, and stops no other.
 */
final class SharedSum implements Bytes {
  /** One parity object on its way to its target. */
  private final class Outlet {
    final Delivery delivery;
    final Chain chain;
    final ParityObject object;
    final SumBlock sum = new SumBlock();

    Outlet(Delivery delivery) throws IOException {
      this.delivery = delivery;
      long id = delivery.getObject();
      chain = Chain.announced(holders, ParityObject.ref(id, length), delivery.getTarget());
      object = new ParityObject(id, block -> chain.send(stream -> stream.send(block)));
    }
  }

  private final Holders holders;
  private final Recipe recipe;
  private final List<Delivery> deliveries;
  private final long length;

  SharedSum(Holders holders, Recipe recipe, List<Delivery> deliveries, long length) {
    this.holders = holders;
    this.recipe = recipe;
    this.deliveries = deliveries;
    this.length = length;
  }

  @Override
  public void writeTo(BulkStream.Sink sink) throws IOException {
    List<Summand> terms = new ArrayList<>();
    List<Outlet> outlets = new ArrayList<>();
    try {
      for (Term term : recipe.getTermsList()) {
        var alone = Recipe.newBuilder().addTerms(term.toBuilder().setCoefficient(1));
        new Sum(holders, alone.build(), 0, length).open(terms);
      }
      for (Delivery delivery : deliveries) {
        outlets.add(new Outlet(delivery));
      }
      compute(terms, outlets, sink);
      for (Outlet outlet : outlets) {
        outlet.object.finish();
      }
      for (Outlet outlet : outlets) {
        outlet.chain.outcome();
      }
    } finally {
      outlets.forEach(outlet -> outlet.chain.close());
      for (Summand term : terms) {
        term.close();
      }
    }
  }

  /** Returns only if every term passed its checks, the last of which follow its bytes. */
  private void compute(List<Summand> terms, List<Outlet> outlets, BulkStream.Sink sink)
      throws IOException {
    var term = new SumBlock();
    var spare = new SumBlock();
    var own = new SumBlock();
    for (long left = length; left > 0; left -= BLOCK_BYTES) {
      int count = (int) Math.min(left, BLOCK_BYTES);
      for (int i = 0; i < terms.size(); i++) {
        term.clear();
        terms.get(i).addTo(term, count, spare);
        own.add(recipe.getTerms(i).getCoefficient(), term, count);
        for (Outlet outlet : outlets) {
          outlet.sum.add(outlet.delivery.getCoefficients(i), term, count);
        }
      }
      for (Outlet outlet : outlets) {
        outlet.object.write(outlet.sum.view(count));
        outlet.sum.verify(count);
        outlet.sum.clear();
      }
      sink.accept(own.view(count));
      own.verify(count);
      own.clear();
    }
    for (Summand each : terms) {
      each.finish(spare);
    }
  }
}
