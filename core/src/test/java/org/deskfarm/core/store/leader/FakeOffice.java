package org.deskfarm.core.store.leader;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.deskfarm.core.env.FakeLoop;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.quorum.log.Replica;
import org.deskfarm.core.roster.Call;
import org.deskfarm.core.roster.Session;
import org.deskfarm.core.roster.SessionManager;
import org.deskfarm.core.store.state.Catalogue;
import org.deskfarm.core.store.state.Paths;
import org.deskfarm.core.store.state.PeerRecord;
import org.deskfarm.core.store.state.Put;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.parity.Galois;
import org.deskfarm.format.wire.AccessRequest;
import org.deskfarm.format.wire.AddChunks;
import org.deskfarm.format.wire.BeginPut;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.ClusterStatus;
import org.deskfarm.format.wire.CommitPut;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Departure;
import org.deskfarm.format.wire.Fsck;
import org.deskfarm.format.wire.FsckReport;
import org.deskfarm.format.wire.Location;
import org.deskfarm.format.wire.Locations;
import org.deskfarm.format.wire.LogRecord;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.PeerInfo;
import org.deskfarm.format.wire.Place;
import org.deskfarm.format.wire.Position;
import org.deskfarm.format.wire.Preparation;
import org.deskfarm.format.wire.Purpose;
import org.deskfarm.format.wire.PutBegun;
import org.deskfarm.format.wire.PutFile;
import org.deskfarm.format.wire.Recipe;
import org.deskfarm.format.wire.Reliance;
import org.deskfarm.format.wire.Remove;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.Report;
import org.deskfarm.format.wire.Reservation;
import org.deskfarm.format.wire.Seating;
import org.deskfarm.format.wire.SendOut;
import org.deskfarm.format.wire.StoreOrder;
import org.deskfarm.format.wire.StoreRecord;
import org.deskfarm.format.wire.StoreReply;
import org.deskfarm.format.wire.StoreRequest;
import org.deskfarm.format.wire.StoredObject;
import org.deskfarm.format.wire.TimePassed;
import org.jspecify.annotations.Nullable;

/** A real catalogue, roster and store leader, among fake peers on two floors and a fake log. */
public final class FakeOffice {
  public static final Identity ANN = new Identity(Identity.Role.USER, "ann");
  public static final long CHUNK_BYTES = 7_000_000;
  public static final long TRUNK_BITS_PER_SECOND = 120_000_000;

  private static final int KEPT_BYTES = 8;

  public record Given(long at, FakePeer to, StoreOrder order) {}

  public final FakeLoop loop;
  public final Catalogue catalogue = new Catalogue();
  public final List<FakePeer> peers = new ArrayList<>();
  final List<Contact> seats = new ArrayList<>();
  public final List<Given> orders = new ArrayList<>();
  public final Map<Long, byte[]> truth = new HashMap<>();
  public Term term;
  public long commitMillis = 3;

  /** How many each floor has, for the peers that are added next. */
  public int switches = 3;

  public List<String> floors = List.of("low", "high");

  /** The address that requests come from. */
  public String clientHost = "";

  /** From 100 on, the office is a crowd. */
  public int publishedSize;

  public String leaderName = "";
  public int peersPerMachine = 1;

  /** Applies the same records, and is now and then replaced by a snapshot of itself. */
  public Catalogue follower = new Catalogue();

  public FakeOffice(int count, long seed) {
    loop = new FakeLoop(seed);
    term = new Term();
    add(count);
    loop.every(100, () -> term.tick());
    run(4_000);
  }

  /** New peers join, as many on each floor. */
  public void add(int count) {
    int first = peers.size();
    for (int i = first; i < first + count; i++) {
      String floor = floors.get((i - first) * floors.size() / count);
      var contact = Contact.newBuilder().setName("" + i).setFloor(floor);
      var info =
          PeerInfo.newBuilder()
              .setContact(contact)
              .setDisk(1000L * i + 1)
              .setMachine("pc" + i / peersPerMachine)
              .setSwitchName("switch" + i % switches)
              .setMayHoldSeat(true)
              .setTrunkBitsPerSecond(TRUNK_BITS_PER_SECOND);
      peers.add(new FakePeer(this, info.build()));
    }
    peers.subList(first, first + count).forEach(FakePeer::join);
  }

  public void run(long millis) {
    loop.run(millis);
  }

  public ObjectLocations leader() {
    return term.leader.forJobs();
  }

  public StoreLeader store() {
    return term.leader;
  }

  public FakePeer peer(String name) {
    return peers.get(Integer.parseInt(name));
  }

  /** Records that the old leader had not committed are lost. */
  public void failOver() {
    term.leader.close();
    term = new Term();
    peers.stream().filter(peer -> peer.up).forEach(FakePeer::join);
  }

  /** Lets the store's clock run on, without the ticks. */
  public void skip(long millis) {
    run(StoreLeader.CLOCK_STEP_MILLIS);
    apply(
        StoreRecord.newBuilder().setTimePassed(TimePassed.newBuilder().setMillis(millis)).build(),
        ANN);
  }

  public StoreReply ask(StoreRequest.Builder request) {
    return ask(ANN, request);
  }

  public StoreReply ask(Identity caller, StoreRequest.Builder request) {
    var call = new FakeCall(caller);
    term.leader.handle(request.build(), call);
    for (int waited = 0; call.replies.isEmpty() && waited < 10_000; waited++) {
      run(1);
    }
    assertThat(call.replies).hasSize(1);
    Reply reply = call.replies.getFirst();
    if (reply.hasRefusal()) {
      throw new Refused(reply.getRefusal());
    }
    return reply.getStore();
  }

  public List<List<FakePeer>> place(Place.Builder request) {
    return ask(StoreRequest.newBuilder().setPlace(request))
        .getPlacements()
        .getPlacementsList()
        .stream()
        .map(
            placement ->
                placement.getTargetsList().stream().map(target -> peer(target.getName())).toList())
        .toList();
  }

  public PutBegun begin(BeginPut.Builder request) {
    request.setKey(ByteString.copyFrom(new byte[32]));
    return ask(StoreRequest.newBuilder().setBeginPut(request)).getPutBegun();
  }

  /** Writes and adds this many chunks of file 0, and returns their ids. */
  public List<Long> send(int lease, int firstChunk, int count) {
    var add = AddChunks.newBuilder().setLease(lease);
    for (List<FakePeer> targets : place(Place.newBuilder().setCount(count).setSize(CHUNK_BYTES))) {
      StoredObject stored = write(ObjectIds.first(lease) + add.getChunksCount(), targets);
      var chunk =
          Chunk.newBuilder()
              .setObject(stored.getObject())
              .setOffset(firstChunk + add.getChunksCount())
              .setLength(1);
      add.addChunksBuilder().setChunk(chunk).addAllCopies(stored.getCopiesList());
    }
    ask(StoreRequest.newBuilder().setAddChunks(add));
    return add.getChunksList().stream().map(Put::id).toList();
  }

  public void commit(int lease, int chunks) {
    var commit =
        CommitPut.newBuilder().setLease(lease).addFiles(PutFile.newBuilder().setSize(chunks));
    ask(StoreRequest.newBuilder().setCommitPut(commit));
  }

  public List<Long> put(String path, int chunks) {
    int lease = begin(BeginPut.newBuilder().setPath(path)).getLease();
    List<Long> ids = send(lease, 0, chunks);
    commit(lease, chunks);
    return ids;
  }

  /** Puts a file, and waits for its parity or extra copies. */
  public List<Long> putProtected(String path, int chunks) {
    return onceProtected(put(path, chunks));
  }

  /** Commits a job's output, whose chunks were each written to one floor. */
  public List<Long> publish(String path, int chunks) {
    return publish(
        path,
        chunks,
        i -> place(Place.newBuilder().setCount(1).setFloor(floors.get(i % 2))).getFirst());
  }

  public List<Long> publish(String path, int chunks, IntFunction<List<FakePeer>> holders) {
    var manifest = Manifest.newBuilder().setSize(chunks);
    var ids = new ArrayList<Long>();
    for (int i = 0; i < chunks; i++) {
      ids.add(store(Purpose.FILE, holders.apply(i)));
      manifest
          .addChunksBuilder()
          .setObject(catalogue.objects.ref(ids.getLast()))
          .setOffset(i)
          .setLength(1);
    }
    reserve(catalogue, path, ANN, true);
    var part = NamedFile.newBuilder().setPath("part-00000").setManifest(manifest);
    catalogue.publish(path, ANN.name(), List.of(part.build()), Preparation.getDefaultInstance());
    ids.forEach(catalogue::release);
    return ids;
  }

  public List<Long> publishProtected(String path, int chunks) {
    leader().shuffling(true);
    List<Long> ids = publish(path, chunks);
    leader().shuffling(false);
    return onceProtected(ids);
  }

  private List<Long> onceProtected(List<Long> ids) {
    for (int seconds = 0; fsck().getUnprotected() > 0; seconds++) {
      assertThat(seconds).as("seconds waited for protection").isLessThan(600);
      run(1_000);
    }
    return ids;
  }

  /** Enters an object as a job does, and leaves its lease open. */
  public long store(Purpose purpose, List<FakePeer> holders) {
    StoredObject stored = write(ObjectIds.first(catalogue.openLease()), holders);
    catalogue.add(stored, purpose);
    return stored.getObject().getId();
  }

  public StoredObject write(long id, List<FakePeer> holders) {
    byte[] bytes = new byte[KEPT_BYTES];
    loop.random().nextBytes(bytes);
    truth.put(id, bytes);
    holders.forEach(holder -> holder.disk.put(id, bytes));
    return StoredObject.newBuilder()
        .setObject(ObjectRef.newBuilder().setId(id).setSize(CHUNK_BYTES))
        .addAllCopies(holders.stream().map(FakePeer::copy).toList())
        .build();
  }

  public void purge(String path) {
    ask(
        StoreRequest.newBuilder()
            .setRemove(Remove.newBuilder().setPath(path).setRecursive(true).setPurge(true)));
  }

  /** Asks as often as the command does, until nothing is left or the time is up. */
  public Reliance awaitHandover(AccessRequest.Builder question, long millis) {
    for (long waited = 0; ; waited += 500) {
      Reliance left = store().reliance(question.build());
      if (waited >= millis || left.getShortOfCopies() + left.getUnread() == 0) {
        return left;
      }
      run(500);
    }
  }

  public FsckReport fsck() {
    return ask(StoreRequest.newBuilder().setFsck(Fsck.getDefaultInstance())).getFsck();
  }

  public ClusterStatus status() {
    var status = ClusterStatus.newBuilder();
    term.leader.describe(status);
    return status.build();
  }

  /** The peers whose disks really have the object. */
  public List<FakePeer> holders(long id) {
    return peers.stream().filter(peer -> peer.disk.containsKey(id)).toList();
  }

  public int copiesOnDisks() {
    return peers.stream().mapToInt(peer -> peer.disk.size()).sum();
  }

  public List<Given> acquires() {
    return orders.stream().filter(given -> given.order.hasAcquire()).toList();
  }

  /** What a reader on this floor gets, from a holder or by a rebuild. */
  public byte @Nullable [] fetch(long id, String floor) {
    Locations locations = leader().locate(List.of(id), floor);
    Location location = locations.getLocations(0);
    return location.hasRecipe()
        ? compute(location.getRecipe())
        : read(id, location.getPresentList().stream().map(locations::getPeers).toList());
  }

  byte @Nullable [] read(long id, List<Contact> sources) {
    return sources.stream()
        .map(source -> peer(source.getName()))
        .filter(peer -> peer.up && peer.takesCalls && peer.canRead(id))
        .findFirst()
        .map(peer -> peer.disk.get(id))
        .orElse(null);
  }

  byte @Nullable [] compute(Recipe recipe) {
    byte[] sum = new byte[KEPT_BYTES];
    for (var term : recipe.getTermsList()) {
      byte[] bytes = read(term.getObject().getId(), term.getHoldersList());
      if (bytes == null) {
        return null;
      }
      Galois.multiplyAndAdd(term.getCoefficient(), bytes, sum, KEPT_BYTES);
    }
    return sum;
  }

  /** Every test checks this: no order deletes a copy that the catalogue counts on. */
  void delete(FakePeer holder, long id) {
    PeerRecord peer = requireNonNull(catalogue.peers.named(holder.name));
    assertThat(catalogue.objects.heldBy(id, peer)).as("a counted copy is deleted").isFalse();
    holder.disk.remove(id);
  }

  private Reply apply(StoreRecord record, Identity user) {
    Reply reply = answer(() -> catalogue.apply(record, user, loop.wallClock()));
    answer(() -> follower.apply(record, user, loop.wallClock()));
    return reply;
  }

  private static Reply answer(Supplier<Reply.Builder> action) {
    try {
      return action.get().build();
    } catch (Refused refused) {
      return Reply.newBuilder().setRefusal(refused.toMessage()).build();
    }
  }

  /** One spell of leading. */
  public final class Term implements Replica.Log, SessionManager.Listener {
    public final SessionManager sessionManager = new SessionManager(loop, this, this);
    final StoreLeader leader = new StoreLeader(loop, catalogue, sessionManager, this);
    private final List<Runnable> backlog = new ArrayList<>();
    private boolean frozen;
    private long committedAt;

    public void freeze(long millis) {
      frozen = true;
      run(millis);
      frozen = false;
      tick();
      backlog.forEach(Runnable::run);
      backlog.clear();
    }

    void deliver(Runnable delivery) {
      if (frozen) {
        backlog.add(delivery);
      } else if (equals(term)) {
        delivery.run();
      }
    }

    void tick() {
      if (!frozen) {
        sessionManager.tick();
        leader.tick();
      }
    }

    void commit(Runnable action) {
      committedAt = Math.max(committedAt, loop.now() + commitMillis);
      loop.after(committedAt - loop.now(), () -> deliver(action));
    }

    @Override
    public void append(LogRecord record, Consumer<Reply> applied) {
      commit(() -> applied.accept(apply(record.getStore(), ANN)));
    }

    @Override
    public void read(Runnable read) {
      commit(read);
    }

    @Override
    public Position position() {
      return Position.getDefaultInstance();
    }

    @Override
    public Seating seating() {
      var seating = Seating.newBuilder().setSize(publishedSize).addAllSeats(seats);
      if (!leaderName.isEmpty()) {
        seating.getLeaderBuilder().setName(leaderName);
      }
      return seating.build();
    }

    @Override
    public void joined(Session peer) {
      leader.joined(peer);
    }

    @Override
    public void reported(Session peer, Report report) {
      leader.reported(peer, report);
    }

    @Override
    public void left(Session peer) {
      leader.left(peer);
    }

    @Override
    public void stayedAway(String peer, Departure how) {
      leader.stayedAway(peer, how);
    }

    @Override
    public @Nullable SendOut wantedOfUncallable() {
      return leader.wantedOfUncallable();
    }
  }

  private final class FakeCall implements Call {
    final List<Reply> replies = new ArrayList<>();
    private final Identity caller;

    FakeCall(Identity caller) {
      this.caller = caller;
    }

    @Override
    public Identity caller() {
      return caller;
    }

    @Override
    public String host() {
      return clientHost;
    }

    @Override
    public void answer(Reply.Builder reply) {
      replies.add(reply.build());
    }

    @Override
    public void read(Supplier<Reply.Builder> read) {
      term.read(() -> replies.add(FakeOffice.answer(read)));
    }

    @Override
    public void change(LogRecord.Builder record) {
      term.commit(() -> replies.add(apply(record.getStore(), caller)));
    }
  }

  /** As for a job's output. Returns the tidy path. */
  public static String reserve(Catalogue catalogue, String path, Identity user, boolean replace) {
    Reservation planned = catalogue.planOutput(Paths.tidy(path), user, replace);
    catalogue.reserve(planned.toBuilder().setJob(1).build(), user);
    return planned.getPath();
  }
}
