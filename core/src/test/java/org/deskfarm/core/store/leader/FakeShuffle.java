package org.deskfarm.core.store.leader;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.deskfarm.core.roster.Session;
import org.deskfarm.core.store.placement.DepotBooking;
import org.deskfarm.core.transfer.PeerChooser;
import org.deskfarm.core.transfer.WritePlan;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Copy;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.Place;
import org.deskfarm.format.wire.Purpose;
import org.deskfarm.format.wire.WriteOutcome;

/** One job's writers, which store runs by their lists of depots and never ask the leader. */
public final class FakeShuffle {
  public final DepotBooking booking;
  public final Set<FakePeer> failing = new HashSet<>();
  public ToLongFunction<FakePeer> millisAt = _ -> 30;
  public String floor = "low";

  private final FakeOffice office;
  private final long job;
  private final double bytes;
  private final Map<FakePeer, Writer> writers = new HashMap<>();

  /** Its time passes only while it writes. */
  private final class Writer {
    final PeerChooser chooser;
    long now;

    Writer(FakePeer peer) {
      chooser = new PeerChooser(peer.floor(), () -> now, office.loop.random(), _ -> false);
    }
  }

  public FakeShuffle(FakeOffice office, long job, double bytes) {
    this.office = office;
    this.job = job;
    this.bytes = bytes;
    booking = office.leader().bookDepots(job);
  }

  /** The first so many peers write so many runs each. */
  public List<List<FakePeer>> writeInTurns(int peers, int runs, long size) {
    List<List<FakePeer>> all = new ArrayList<>();
    for (int run = 0; run < runs; run++) {
      supply(office.peers.subList(0, peers));
      office.peers.subList(0, peers).forEach(peer -> all.add(store(peer, size)));
    }
    return all;
  }

  /** Returns the holders, in the order in which they got their copies. */
  public List<FakePeer> write(int writer, long size) {
    supply(List.of(office.peers.get(writer)));
    return store(office.peers.get(writer), size);
  }

  /** The same, for a map that it has held for a while. */
  public List<FakePeer> writeUnderLease(int writer, long size) {
    supply(List.of());
    return store(office.peers.get(writer), size);
  }

  private void supply(List<FakePeer> peers) {
    int seen = office.orders.size();
    for (FakePeer peer : peers) {
      Session session = requireNonNull(office.term.sessionManager.session(peer.name));
      booking.supply(session, floor, bytes, office.floors.size());
    }
    booking.refresh();
    office.run(20);
    for (FakeOffice.Given given : office.orders.subList(seen, office.orders.size())) {
      if (given.order().hasDepots()) {
        writer(given.to()).chooser.shelves.use(given.order().getDepots());
      }
    }
  }

  private List<FakePeer> store(FakePeer peer, long size) {
    Writer writer = writer(peer);
    var wish = Place.newBuilder().setPurpose(Purpose.MAP_OUTPUT).setJob(job).setFloor(floor);
    var run = ObjectRef.newBuilder().setSize(size);
    var plan = new WritePlan(writer.chooser, run.build(), wish.build(), List.of());
    if (plan.beginsHere()) {
      plan.keptHere(
          WriteOutcome.newBuilder().addCopies(Copy.newBuilder().setPeer(peer.name)).build());
    }
    while (plan.needsAnotherTry()) {
      List<Contact> targets = requireNonNull(plan.known(plan.holders()), "it must ask the leader");
      var _ = plan.beginChain(targets);
      var outcome = WriteOutcome.newBuilder();
      long millis = 0;
      for (Contact target : targets) {
        if (failing.contains(office.peer(target.getName()))) {
          outcome.getFailureBuilder().setPeer(target.getName());
          break;
        }
        outcome.addCopiesBuilder().setPeer(target.getName());
        millis = Math.max(millis, millisAt.applyAsLong(office.peer(target.getName())));
      }
      writer.now += millis;
      plan.chainEnded(outcome.build());
    }
    return plan.holders().stream().map(office::peer).toList();
  }

  private Writer writer(FakePeer peer) {
    return writers.computeIfAbsent(peer, Writer::new);
  }
}
