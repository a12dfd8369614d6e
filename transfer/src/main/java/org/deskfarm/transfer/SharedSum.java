package org.deskfarm.transfer;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.deskfarm.format.parity.Galois;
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
        new Sum(holders, alone.build(), length).open(terms);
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
    byte[] term = new byte[BLOCK_BYTES];
    byte[] spare = new byte[BLOCK_BYTES];
    byte[] own = new byte[BLOCK_BYTES];
    byte[][] others = new byte[outlets.size()][BLOCK_BYTES];
    for (long left = length; left > 0; left -= BLOCK_BYTES) {
      int count = (int) Math.min(left, BLOCK_BYTES);
      for (int i = 0; i < terms.size(); i++) {
        Arrays.fill(term, (byte) 0);
        terms.get(i).addTo(term, count, spare);
        Galois.multiplyAndAdd(recipe.getTerms(i).getCoefficient(), term, own, count);
        for (int j = 0; j < others.length; j++) {
          Galois.multiplyAndAdd(outlets.get(j).delivery.getCoefficients(i), term, others[j], count);
        }
      }
      for (int j = 0; j < others.length; j++) {
        outlets.get(j).object.write(others[j], count);
        Arrays.fill(others[j], (byte) 0);
      }
      sink.accept(ByteBuffer.wrap(own, 0, count));
      Arrays.fill(own, (byte) 0);
    }
    for (Summand each : terms) {
      each.finish(spare);
    }
  }
}
