package org.deskfarm.transfer;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.deskfarm.core.transfer.SumPlan;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.HolderFailure;
import org.deskfarm.format.wire.Recipe;
import org.deskfarm.format.wire.Term;
import org.deskfarm.net.BulkStream;

/** A recipe's sum, computed where a {@link SumPlan} says. It streams, in a few blocks of memory. */
final class Sum implements Bytes {
  /** A term could not be read. The sum must do without that holder. */
  static final class TermFailed extends IOException {
    private final HolderFailure failure;

    TermFailed(String peer, long object, String reason) {
      super(reason);
      failure =
          HolderFailure.newBuilder().setPeer(peer).setObject(object).setReason(reason).build();
    }

    HolderFailure failure() {
      return failure;
    }
  }

  private final Holders holders;
  private final Recipe recipe;
  private final long start;
  private final long length;
  private boolean hasty;

  /** Gives the bytes from {@code start} up to {@code length}. */
  Sum(Holders holders, Recipe recipe, long start, long length) {
    this.start = start;
    this.holders = holders;
    this.recipe = recipe;
    this.length = length;
  }

  /** For a caller that can carry on with other terms, and so gives up soon on a silent holder. */
  Sum hasty(boolean value) {
    hasty = value;
    return this;
  }

  /** Takes each block of the sum in turn, and must not keep it. */
  interface BlockSink {
    void accept(SumBlock block, int length) throws IOException;
  }

  @Override
  public void writeTo(BulkStream.Sink sink) throws IOException {
    compute((block, count) -> sink.accept(block.view(count)));
  }

  void compute(BlockSink sink) throws IOException {
    List<Summand> summands = new ArrayList<>();
    try {
      open(summands);
      var sum = new SumBlock();
      var spare = new SumBlock();
      for (long left = length - start; left > 0; left -= BLOCK_BYTES) {
        int count = (int) Math.min(left, BLOCK_BYTES);
        sum.clear();
        for (Summand summand : summands) {
          summand.addTo(sum, count, spare);
        }
        sink.accept(sum, count);
        sum.verify(count);
      }
      for (Summand summand : summands) {
        summand.finish(spare);
      }
    } finally {
      for (Summand summand : summands) {
        summand.close();
      }
    }
  }

  void open(List<Summand> summands) throws IOException {
    LocalStore local = holders.local();
    Map<Long, Term> elsewhere = new LinkedHashMap<>();
    for (Term term : recipe.getTermsList()) {
      long id = term.getObject().getId();
      Path file = local == null ? null : local.find(id);
      if (local != null && file != null) {
        summands.add(new LocalTerm(local, term, file, start));
      } else if (elsewhere.put(id, withOtherHolders(term)) != null) {
        throw new IOException("a recipe names object " + ObjectIds.name(id) + " twice");
      }
    }
    Map<Contact, List<Term>> shares = SumPlan.shares(holders.chooser(), elsewhere.values(), hasty);
    holders.prepare(shares.keySet());
    for (Map.Entry<Contact, List<Term>> share : shares.entrySet()) {
      summands.add(new RemoteSum(holders, share.getKey(), share.getValue(), start, length, hasty));
    }
  }

  private Term withOtherHolders(Term term) throws TermFailed {
    LocalStore local = holders.local();
    String self = local == null ? "" : local.identity().getPeer();
    Term others = SumPlan.without(self, term);
    if (others.getHoldersCount() == 0) {
      long id = term.getObject().getId();
      throw new TermFailed(self, id, "no holder has a good copy of object " + ObjectIds.name(id));
    }
    return others;
  }
}
