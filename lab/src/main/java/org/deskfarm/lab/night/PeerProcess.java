package org.deskfarm.lab.night;

import java.util.List;
import java.util.function.Consumer;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Link;
import org.deskfarm.core.env.Network;
import org.deskfarm.core.node.Node;
import org.deskfarm.core.quorum.client.Caller;
import org.deskfarm.core.quorum.client.Directory;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Message;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.Request;
import org.deskfarm.format.wire.Seating;
import org.deskfarm.format.wire.StoreEvent;
import org.deskfarm.lab.sim.NoSeatFiles;
import org.deskfarm.lab.sim.VirtualLoop;

/** One stay of a peer: the product's {@link Node}, with a modelled connection to the seat. */
final class PeerProcess implements Network, Directory.Memory {
  private static final long PATIENCE_MILLIS = 30_000;
  private static final long RETRY_MILLIS = 300;

  final Site site;
  final NightPc pc;
  final VirtualLoop loop;

  private final NightSeat seat;
  private final Caller caller;
  private final Node node;
  private final Wire toSeat;
  private final Wire fromSeat;

  PeerProcess(Site site, NightPc pc, NightSeat seat) {
    this.site = site;
    this.pc = pc;
    this.seat = seat;
    loop = new VirtualLoop(site.timeline);
    toSeat = new Wire(true);
    fromSeat = new Wire(false);
    var directory = new Directory(loop, this, this, List.of());
    caller = new Caller(loop, this, directory);
    var none = new NoSeatFiles();
    var ports = new Node.Ports(loop, this, none, none, new PcStorage(this), new PcWork(this));
    node = new Node(pc.info, directory, caller, ports);
  }

  void start() {
    loop.execute(node::start);
  }

  void end() {
    loop.kill();
    toSeat.afterTransit(() -> seat.broken(fromSeat));
  }

  void tell(StoreEvent.Builder event) {
    node.tell(event.build());
  }

  /** Runs {@code again} after a pause if the request is refused or not answered. */
  void ask(Request.Builder request, Consumer<Reply> answered, Runnable again) {
    caller.ask(
        request,
        PATIENCE_MILLIS,
        reply -> {
          if (reply.hasRefusal()) {
            later(again);
          } else {
            answered.accept(reply);
          }
        },
        _ -> again.run());
  }

  void later(Runnable action) {
    loop.after(RETRY_MILLIS, action);
  }

  /** Neither outcome is heard of if this process has ended. */
  Flows.Flow run(ResourceDemand demand, Runnable finished, Runnable failed) {
    return site.flows.start(demand, () -> loop.execute(finished), () -> loop.execute(failed));
  }

  @Override
  public Link to(Contact peer) {
    return toSeat;
  }

  @Override
  public void probe(Contact peer, Runnable answered) {
    loop.execute(answered);
  }

  @Override
  public Seating load() {
    return seat.seating();
  }

  @Override
  public void save(Seating seating) {}

  /** One direction of the connection. It keeps its messages in order. */
  private final class Wire implements Link {
    private final boolean inward;
    private final Identity remote;
    private long lastArrival;

    Wire(boolean inward) {
      this.inward = inward;
      remote = new Identity(Identity.Role.PEER, inward ? NightSeat.NAME : pc.name());
    }

    @Override
    public Identity remote() {
      return remote;
    }

    @Override
    public void send(Message message) {
      if (inward) {
        afterTransit(() -> seat.receive(fromSeat, message));
      } else if (!loop.dead()) {
        seat.sent(message);
        site.falseDepartures += message.hasDismissal() ? 1 : 0;
        afterTransit(() -> loop.execute(() -> node.receive(toSeat, message)));
      }
    }

    void afterTransit(Runnable arrival) {
      long delay =
          inward
              ? site.delayMillis(pc.portOut, pc.floor, NightSeat.FLOOR)
              : seat.busyMillis() + site.delayMillis(pc.portIn, NightSeat.FLOOR, pc.floor);
      lastArrival = Math.max(lastArrival, site.timeline.micros() + 1_000 * delay);
      site.timeline.atMicros(lastArrival, arrival);
    }
  }
}
