package org.deskfarm.core.store.repair;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.deskfarm.core.store.placement.Locator;
import org.deskfarm.core.store.placement.Member;
import org.deskfarm.core.store.placement.Placer;
import org.deskfarm.core.store.placement.Spread;
import org.deskfarm.core.store.state.ObjectPurpose;
import org.deskfarm.core.store.state.ObjectTable;
import org.deskfarm.format.wire.Acquire;
import org.deskfarm.format.wire.StoreOrder;

/** What one peer is to do to get an object: copy it, or compute it from its parity group. */
final class RepairTask {
  final long id;
  final Member target;

  /** Other parity objects that it computes from the same reading, and the peers they go to. */
  final Map<Long, Member> deliveries = new LinkedHashMap<>();

  /** What it is computed from. Empty if it is copied. */
  final List<Locator.Source> terms;

  /** See {@link Acquire#getCopiesLeft}. 0 unless a depot renews a run. */
  final int copiesLeft;

  /** Runs once the log has the copy. */
  Runnable then = () -> {};

  private final ObjectTable table;
  private final Locator locator;
  private final List<Member> holders;

  RepairTask(ObjectTable table, Locator locator, long id, Member target) {
    this.table = table;
    this.locator = locator;
    this.id = id;
    this.target = target;
    copiesLeft = 0;
    var reader = Locator.Reader.at(target);
    holders = locator.nearest(id, reader);
    if (Placer.isLargeRun(table, id)) {
      var beside = new Spread(List.of(target.peer));
      holders.sort(Comparator.comparingInt(holder -> -beside.onSwitch(holder.peer)));
    }
    terms = holders.isEmpty() ? locator.sources(id, reader) : List.of();
  }

  RepairTask(ObjectTable table, Locator locator, long id, Member depot, List<Member> sources) {
    this.table = table;
    this.locator = locator;
    this.id = id;
    copiesLeft = sources.size();
    target = depot;
    holders = sources;
    terms = List.of();
  }

  /** Counts it among what its peers have to do, or with -1 no longer. */
  void count(int sign, long bytes) {
    if (copiesLeft == 0) {
      target.acquiring += sign;
    } else {
      target.renewingBytes += sign * (bytes + RunRenewer.SYNC_BYTES);
      holders.getFirst().sendingBytes += sign * bytes;
    }
  }

  boolean buildsParity() {
    return table.kind(id) == ObjectPurpose.PARITY && !terms.isEmpty();
  }

  /** If not, a failure says nothing about the target. */
  boolean sourcesStayed() {
    return holders.stream().allMatch(holder -> holder.reconciled)
        && terms.stream().allMatch(term -> term.holders().getFirst().reconciled);
  }

  /** Whether it waits on a peer that has gone or is suspected, where another order would not. */
  boolean heldUp(long now) {
    return target.left
        || target.session.quiet(now)
        || (copiesLeft == 0
            && !holders.isEmpty()
            && holders.getFirst().reconciled
            && holders.getFirst().session.quiet(now)
            && locator.present(id).stream().anyMatch(other -> !other.session.quiet(now)));
  }

  /** Empty if the object can't be had now. */
  List<Budget.Flow> flows() {
    var flows = new ArrayList<Budget.Flow>();
    if (!holders.isEmpty()) {
      flows.add(new Budget.Flow(holders.getFirst(), target, table.size(id)));
    }
    for (Locator.Source term : terms) {
      flows.add(new Budget.Flow(term.holders().getFirst(), target, table.size(term.id())));
    }
    deliveries.forEach((other, to) -> flows.add(new Budget.Flow(target, to, table.size(other))));
    return flows;
  }

  /** Sends the order, paced to take this long. */
  void order(double millis) {
    long rate = Budget.rate(table.size(id), millis);
    var acquire = Acquire.newBuilder().setObject(table.ref(id)).setBytesPerSecond(rate);
    acquire.setCopiesLeft(copiesLeft);
    holders.forEach(holder -> acquire.addSources(holder.contact()));
    if (!terms.isEmpty()) {
      acquire.setRecipe(locator.recipe(id, terms));
    }
    if (buildsParity()) {
      acquire.setParity(true).getObjectBuilder().setSize(requireNonNull(table.group(id)).length);
    }
    deliveries.forEach(
        (other, to) ->
            acquire
                .addDeliveriesBuilder()
                .setObject(other)
                .setTarget(to.contact())
                .addAllCoefficients(locator.coefficients(other, terms)));
    target.session.order(StoreOrder.newBuilder().setAcquire(acquire).build());
  }
}
