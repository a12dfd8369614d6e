package org.deskfarm.lab.crowd;

import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.node.Node;
import org.deskfarm.core.quorum.client.Caller;
import org.deskfarm.core.quorum.client.Directory;
import org.deskfarm.core.transfer.PeerChooser;
import org.deskfarm.format.policy.OfficePolicy;
import org.deskfarm.format.wire.Acquire;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Copy;
import org.deskfarm.format.wire.DepotList;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.PeerInfo;
import org.deskfarm.format.wire.Seating;
import org.deskfarm.format.wire.StoreEvent;
import org.deskfarm.format.wire.TrunkUse;
import org.deskfarm.lab.pc.DiskOrders;
import org.deskfarm.lab.pc.ObjectDisk;
import org.deskfarm.lab.sim.NoSeatFiles;
import org.deskfarm.net.Credentials;
import org.deskfarm.net.Transport;
import org.jspecify.annotations.Nullable;

/**
 * A peer as the coordinator sees it. Its certificate, sockets and {@link Node} are the product's
 * own. It moves no data, runs no code and takes no seat.
 */
final class StandIn implements Directory.Memory {
  static final String PREFIX = "pc";

  private static final long DISK_BYTES = 150_000_000_000L;
  private static final long TRUNK_BYTES_PER_MILLI = 60;

  final Workplace workplace;
  final PeerInfo info;
  final ObjectDisk objects;
  private final Credentials credentials;
  private final Loop sharedLoop;
  private volatile Seating remembered = Seating.getDefaultInstance();
  private @Nullable Stay stay;

  StandIn(Workplace workplace, PeerInfo info, Credentials credentials, Loop sharedLoop) {
    this.workplace = workplace;
    this.info = info;
    objects =
        new ObjectDisk(
            info.getDisk(), info.getStoresNothing() ? 0 : DISK_BYTES, ObjectDisk.Detail.TAGS);
    this.credentials = credentials;
    this.sharedLoop = sharedLoop;
  }

  void start(List<Contact> seeds) throws IOException {
    stay = new Stay(seeds);
  }

  void crash() {
    if (stay != null) {
      stay.over = true;
      stay.transport.close();
      stay = null;
    }
  }

  /** Any thread may call it. */
  void receive(long object, long size) {
    sharedLoop.execute(() -> objects.add(object, size));
  }

  /** The leader then has to compare the whole inventory. */
  void loseAnObject() {
    sharedLoop.execute(() -> objects.objects().stream().findFirst().ifPresent(objects::remove));
  }

  Copy write(ObjectRef object) {
    objects.add(object.getId(), object.getSize());
    return copyAt(numberOf(info.getContact()));
  }

  /** Writes to other stand-ins, by way of {@code post}. */
  static List<Copy> write(ObjectRef object, List<Contact> targets, Consumer<Note> post) {
    List<Integer> peers = targets.stream().map(StandIn::numberOf).toList();
    peers.forEach(
        peer -> post.accept(new Note(Note.Kind.WRITE, peer, object.getId(), object.getSize())));
    return peers.stream().map(StandIn::copyAt).toList();
  }

  static Copy copyAt(int number) {
    return Copy.newBuilder().setPeer(PREFIX + number).setDisk(number + 1).build();
  }

  static int numberOf(Contact peer) {
    return Integer.parseInt(peer.getName().substring(PREFIX.length()));
  }

  @Override
  public Seating load() {
    return remembered;
  }

  @Override
  public void save(Seating seating) {
    remembered = seating;
  }

  /** What would be one process. */
  private final class Stay extends DiskOrders implements Loop {
    private final PeerChooser chooser =
        new PeerChooser(info.getContact().getFloor(), this::now, sharedLoop.random(), _ -> false);
    private final Transport transport;
    private final Node node;
    private volatile boolean over;
    private long trunkCountedAt = sharedLoop.now();

    Stay(List<Contact> seeds) throws IOException {
      super(objects);
      transport = new Transport(credentials, this);
      var network = new CountedNetwork(transport);
      var directory = new Directory(this, network, StandIn.this, seeds);
      var caller = new Caller(this, network, directory);
      var work = new PretendWork(StandIn.this, this, caller, chooser);
      var none = new NoSeatFiles();
      node =
          new Node(info, directory, caller, new Node.Ports(this, network, none, none, this, work));
      node.followPolicy(0, (policy, _) -> follow(new OfficePolicy(policy), directory.size()));
      transport.receiveWith(CountedNetwork.passingTo(node));
      // The leader admits only a peer that it can call back.
      transport.listen(info.getContact().getHost(), info.getContact().getPort());
      execute(node::start);
    }

    private void follow(OfficePolicy policy, int peers) {
      int slots = policy.paused() ? 0 : info.getSlots();
      after(OfficePolicy.turnMillis(peers, random()), () -> node.resetSlots(slots, Long.MAX_VALUE));
    }

    @Override
    protected void tell(StoreEvent.Builder event) {
      if (event.hasInventory()) {
        Room.count(Tallies.INVENTORIES, 1);
      }
      node.tell(event.build());
    }

    @Override
    protected void use(DepotList depots) {
      chooser.shelves.use(depots);
    }

    @Override
    protected void acquire(Acquire order) {
      after(
          1_000 * order.getObject().getSize() / order.getBytesPerSecond(),
          () -> {
            write(order.getObject());
            announce(order.getObject().getId());
          });
    }

    /** A real peer's every report has this, and a busy one's shows some traffic. */
    @Override
    public List<TrunkUse> takeTrunkUses() {
      long millis = now() - trunkCountedAt;
      trunkCountedAt = now();
      var use = TrunkUse.newBuilder().setControlBytes(millis);
      if (node.working()) {
        use.setMillis((int) millis)
            .setSentBytes(TRUNK_BYTES_PER_MILLI * millis)
            .setReceivedBytes(TRUNK_BYTES_PER_MILLI * millis);
      }
      return List.of(use.build());
    }

    @Override
    public void sessionEnded() {
      Room.count(Tallies.BROKEN_SESSIONS, 1);
    }

    @Override
    public void execute(Runnable action) {
      after(0, action);
    }

    @Override
    public void after(long millis, Runnable action) {
      sharedLoop.after(
          millis,
          () -> {
            if (!over) {
              action.run();
            }
          });
    }

    @Override
    public long now() {
      return sharedLoop.now();
    }

    @Override
    public long wallClock() {
      return sharedLoop.wallClock();
    }

    @Override
    public RandomGenerator random() {
      return sharedLoop.random();
    }
  }
}
