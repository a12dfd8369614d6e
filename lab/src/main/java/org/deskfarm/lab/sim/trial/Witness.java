package org.deskfarm.lab.sim.trial;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Link;
import org.deskfarm.core.quorum.log.Replica;
import org.deskfarm.format.wire.JobOrder;
import org.deskfarm.format.wire.LogRecord;
import org.deskfarm.format.wire.Message;
import org.deskfarm.format.wire.Orders;
import org.deskfarm.format.wire.PeerInfo;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.SeatedPeer;

/** Stands round one seat's real coordinator, and tells the {@link AgreedLog} what it does. */
final class Witness implements Replica {
  private final Office office;
  private final String seat;
  private final Replica replica;
  private int applied;

  Witness(Office office, String seat, Replica replica) {
    this.office = office;
    this.seat = seat;
    this.replica = replica;
  }

  @Override
  public Reply apply(LogRecord record) {
    Reply reply = replica.apply(record);
    office.history.applied(seat, applied++, record, reply, replica);
    return reply;
  }

  /** The count of records rides along as the last part. */
  @Override
  public List<ByteString> snapshot() {
    List<ByteString> parts = new ArrayList<>(replica.snapshot());
    parts.add(ByteString.copyFromUtf8(Integer.toString(applied)));
    return parts;
  }

  @Override
  public long summary() {
    return replica.summary();
  }

  @Override
  public void restore(List<ByteString> snapshot) {
    applied = Integer.parseInt(snapshot.getLast().toStringUtf8());
    replica.restore(snapshot.subList(0, snapshot.size() - 1));
  }

  @Override
  public void recovered() {
    replica.recovered();
  }

  @Override
  public Leadership lead(Log log) {
    office.history.leads(seat, replica, log);
    Leadership leader = replica.lead(log);
    return new Leadership() {
      @Override
      public void receive(Link from, Message message) {
        leader.receive(new Tapped(Witness.this, from), message);
      }

      @Override
      public void broken(Link link) {
        leader.broken(new Tapped(Witness.this, link));
      }

      @Override
      public List<PeerInfo> candidates() {
        return leader.candidates();
      }

      @Override
      public List<PeerInfo> present() {
        return leader.present();
      }

      @Override
      public int eligible() {
        return leader.eligible();
      }

      @Override
      public int members() {
        return leader.members();
      }

      @Override
      public boolean isRevoked(String peer) {
        return leader.isRevoked(peer);
      }

      @Override
      public boolean isUncallable(String peer) {
        return leader.isUncallable(peer);
      }

      @Override
      public void recordSeated(List<SeatedPeer> peers, Runnable recorded) {
        leader.recordSeated(peers, recorded);
      }

      @Override
      public void depose() {
        office.trace.note(seat, "stops leading");
        leader.depose();
      }
    };
  }

  /** A leader that is behind has been deposed without knowing it, and what it orders can't win. */
  private void sends(Orders orders) {
    for (JobOrder order : orders.getJobsList()) {
      office.forgetOrders += order.hasForget() ? 1 : 0;
      if (order.hasStart() && applied == office.history.length()) {
        office.fences.ordered(order.getStart());
      }
    }
  }

  private record Tapped(Witness witness, Link link) implements Link {
    @Override
    public Identity remote() {
      return link.remote();
    }

    @Override
    public void send(Message message) {
      witness.sends(message.getOrders());
      link.send(message);
    }
  }
}
