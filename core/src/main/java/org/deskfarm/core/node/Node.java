package org.deskfarm.core.node;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.deskfarm.core.coordinator.Coordinator;
import org.deskfarm.core.env.Link;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.env.Network;
import org.deskfarm.core.quorum.client.Caller;
import org.deskfarm.core.quorum.client.Directory;
import org.deskfarm.core.quorum.log.MetadataBackupStore;
import org.deskfarm.core.quorum.log.Replica;
import org.deskfarm.core.quorum.log.SeatDisk;
import org.deskfarm.core.quorum.member.Seats;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Message;
import org.deskfarm.format.wire.PeerInfo;
import org.deskfarm.format.wire.Policy;
import org.deskfarm.format.wire.ReleaseSwitch;
import org.deskfarm.format.wire.StoreEvent;
import org.deskfarm.format.wire.WakeCall;

/** Everything that one peer decides, put together the same way in the product and the simulator. */
public final class Node implements Network.Receiver {
  /** What a node's surroundings do for it. */
  public record Ports(
      Loop loop,
      Network network,
      SeatDisk seatDisk,
      MetadataBackupStore copyShelf,
      Storage storage,
      Work work) {}

  private final Seats seats;
  private final SessionClient sessionClient;
  private final List<Network.Receiver> receivers;

  public Node(PeerInfo self, Directory directory, Caller caller, Ports ports) {
    this(self, directory, caller, ports, UnaryOperator.identity());
  }

  /** {@code observer} wraps each coordinator that this peer runs, so that it can be watched. */
  public Node(
      PeerInfo self,
      Directory directory,
      Caller caller,
      Ports ports,
      UnaryOperator<Replica> observer) {
    Loop loop = ports.loop;
    seats =
        new Seats(
            loop,
            ports.network,
            self,
            ports.seatDisk,
            ports.copyShelf,
            () -> observer.apply(new Coordinator(loop, ports.network.notary())),
            directory);
    sessionClient =
        new SessionClient(loop, ports.network, directory, self, ports.storage, ports.work);

    receivers = List.of(directory, seats, caller, sessionClient);
  }

  public void start() {
    seats.start();
    sessionClient.start();
  }

  /** Whether it takes part in a job, is wanted for one or for a copy, or holds a seat. */
  public boolean working() {
    return sessionClient.busy() || sessionClient.wanted() || seats.seated();
  }

  /** Is called on the loop, before any task that came with the policy can have a slot. */
  public interface PolicyListener {
    /** {@code missed}: the policy changed while this peer had no session. */
    void hear(Policy policy, boolean missed);
  }

  /** The listener hears the office's policy whenever that isn't the version last heard. */
  public void followPolicy(long version, PolicyListener listener) {
    sessionClient.followPolicy(version, listener);
  }

  /** The alarm is called on the loop, for each PC that the leader has this one wake. */
  public void wakeOthersWith(Consumer<WakeCall> alarm) {
    sessionClient.wakeOthersWith(alarm);
  }

  /** Stops its attempts, which run again elsewhere, and offers this many slots from now on. */
  public void resetSlots(int slots, long memoryBytes) {
    sessionClient.resetSlots(slots, memoryBytes);
  }

  /** {@code welcomed} runs as each session opens, which shows that the office runs this release. */
  public void followRelease(Runnable welcomed, Consumer<ReleaseSwitch> switched) {
    sessionClient.onWelcome(welcomed);
    seats.onHandover(switched);
  }

  /** Takes some of the tasks' memory for a direct query, unless the PC has none to spare. */
  public boolean borrowMemory(long bytes) {
    return sessionClient.taskSlots.borrowMemory(bytes);
  }

  public void returnMemory(long bytes) {
    sessionClient.taskSlots.returnMemory(bytes);
  }

  /** For one that a worker's memory test found outside any attempt. */
  public void reportStuckBit() {
    sessionClient.reportStuckBit();
  }

  /** Tells the leader which later releases this PC has. */
  public void offerReleases(List<String> installed) {
    sessionClient.offerReleases(installed);
  }

  public void tell(StoreEvent event) {
    sessionClient.tell(event);
  }

  /** Gives notice and hands over any seat, then runs {@code done}. Nothing depends on it. */
  public void leave(Runnable done) {
    sessionClient.leave();
    seats.leave(done);
  }

  @Override
  public void receive(Link from, Message message) {
    receivers.forEach(receiver -> receiver.receive(from, message));
  }

  @Override
  public void broken(Link link) {
    receivers.forEach(receiver -> receiver.broken(link));
  }

  @Override
  public void found(Contact peer) {
    receivers.forEach(receiver -> receiver.found(peer));
  }
}
