package org.deskfarm.transfer;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.env.Requests;
import org.deskfarm.core.transfer.Grace;
import org.deskfarm.core.transfer.PeerChooser;
import org.deskfarm.format.object.DamagedObjectException;
import org.deskfarm.format.object.ObjectVerifier;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.DoubtCopies;
import org.deskfarm.format.wire.Extent;
import org.deskfarm.format.wire.ListPages;
import org.deskfarm.format.wire.Location;
import org.deskfarm.format.wire.Locations;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.Place;
import org.deskfarm.format.wire.Purpose;
import org.deskfarm.format.wire.ReadList;
import org.deskfarm.format.wire.Recipe;
import org.deskfarm.format.wire.Request;
import org.deskfarm.format.wire.StoreRequest;
import org.deskfarm.format.wire.StoredObject;
import org.deskfarm.net.Streams;
import org.jspecify.annotations.Nullable;

/**
 * Stores and fetches objects, for a client or a peer. One serves a whole process: any number of
 * threads, best virtual ones, may call it at once. Every call blocks and can be interrupted.
 *
 * <p>A call tries every holder or target that the coordinator knows of now, and never waits for an
 * absent one to return: how long to keep trying is the caller's decision.
 */
public final class Transfers {
  private final Holders holders;
  private final Requests requests;
  private final Replicator replicator;

  /** For a client. {@code floor} is where it sits, or "" if that isn't known. */
  public Transfers(Streams streams, Requests requests, String floor) {
    this(new Holders(streams, floor, null), requests);
  }

  /** For a peer, which keeps the first copy of what it stores and reads its own copies in place. */
  public Transfers(Holders holders, Requests requests) {
    this.holders = holders;
    this.requests = requests;
    this.replicator = new Replicator(holders, new PlacementClient(requests));
  }

  /**
   * Stores the object that remains in {@code bytes}, and returns once three copies are synced.
   *
   * @throws Refused if three copies can't be had just now; the message says why
   */
  public StoredObject store(ObjectRef object, ByteBuffer bytes, Purpose purpose)
      throws IOException, InterruptedException {
    if (bytes.remaining() != object.getSize()) {
      throw new IllegalArgumentException("the object's size is not that of its bytes");
    }
    return interruptibly(
        () -> replicator.store(object, bytes, Place.newBuilder().setPurpose(purpose).build()));
  }

  /**
   * The same for an object in a file, which stays where it is but must not be changed afterwards.
   * After a failure the call may be repeated.
   *
   * @param wish the purpose, and perhaps the floor, that the coordinator is to place it by. This
   *     peer keeps a copy unless that is another floor
   * @param progress hears each number of bytes that is sent, and 0 for as long as a copy stands in
   *     the queue of a sound disk
   */
  public StoredObject store(ObjectRef object, Path file, Place wish, LongConsumer progress)
      throws IOException, InterruptedException {
    return interruptibly(() -> replicator.store(object, file, wish, progress));
  }

  /**
   * Makes pieces of many objects local, any number of each. An extent lies in this peer's own copy,
   * or in a scratch file, in a folder that the caller clears up. Its digest is not set.
   *
   * @param fileOf the scratch file to append a piece to; no other fetch may be writing to it
   * @param known spares a request to the coordinator; it may be stale, partial or empty
   * @param progress hears each number of bytes that arrives, from any thread
   */
  public Fetched<Extent> fetchToFiles(
      Collection<ObjectSlice> pieces,
      Locations known,
      Function<ObjectSlice, Path> fileOf,
      LongConsumer progress)
      throws IOException, InterruptedException {
    try (var files = new ScratchDestination(fileOf, holders.local())) {
      Fetched<Extent> fetched = fetch(pieces, known, files, progress);
      files.keep();
      return fetched;
    }
  }

  /** The same into memory. Read each buffer with {@code SectionReader.ofSections}. */
  public Fetched<ByteBuffer> fetchToMemory(
      Collection<ObjectSlice> pieces, Locations known, LongConsumer progress)
      throws IOException, InterruptedException {
    return fetch(pieces, known, new MemoryDestination(List.of()), progress);
  }

  /**
   * For a piece that passed its checksums and then failed its seal, which only a reader with the
   * key can tell. Null if no holder, nor parity, gives other bytes than the {@code rejected} ones.
   */
  public @Nullable ByteBuffer fetchAnother(ObjectSlice piece, Collection<ByteBuffer> rejected)
      throws IOException, InterruptedException {
    var memory = new MemoryDestination(rejected);
    return fetch(List.of(piece), Locations.getDefaultInstance(), memory, _ -> {})
        .found()
        .get(piece);
  }

  /**
   * Has the holders try their copies of a file's objects with its key. It doesn't wait for them.
   */
  public void doubtCopies(String path, Collection<Long> objects) throws InterruptedException {
    var doubt = DoubtCopies.newBuilder().setPath(path).addAllObjects(objects);
    try {
      requests.ask(Request.newBuilder().setStore(StoreRequest.newBuilder().setDoubt(doubt)));
    } catch (IOException | Refused _) {
      // The leader is away, or of an earlier release. The next reader will ask again.
    }
  }

  /**
   * For the shuffle. {@code fileOf} gives the scratch file for a section, if {@code memory}
   * refuses.
   */
  public RunReader runReader(IntFunction<Path> fileOf, RunReader.Memory memory) {
    return new RunReader(holders, fileOf, memory);
  }

  /**
   * Gives a whole object to the receiver: from a holder, or else from parity. Null if it can't be
   * had just now. A receiver that finds it damaged is given another copy.
   */
  public <T> @Nullable T fetchWhole(ObjectRef object, Bytes.Receiver<T> receiver)
      throws IOException, InterruptedException {
    List<String> tried = new ArrayList<>();
    while (true) {
      Locations known = Fetch.locate(requests, List.of(object.getId()), tried);
      Location location =
          known.getLocationsCount() == 0 ? Location.getDefaultInstance() : known.getLocations(0);
      List<Contact> sources = location.getPresentList().stream().map(known::getPeers).toList();
      if (sources.isEmpty()) {
        return location.hasRecipe() ? rebuild(object, location.getRecipe(), receiver) : null;
      }
      try {
        return interruptibly(() -> holders.copy(object, sources, receiver));
      } catch (IOException noGoodCopy) {
        sources.forEach(source -> tried.add(source.getName()));
      }
    }
  }

  /** The same from one peer, which need be no holder. Null if it has no sound copy. */
  public <T> @Nullable T fetchWholeFrom(Contact peer, ObjectRef object, Bytes.Receiver<T> receiver)
      throws InterruptedException {
    try {
      return interruptibly(() -> holders.copy(object, List.of(peer), receiver));
    } catch (IOException noGoodCopy) {
      return null;
    }
  }

  private <T> @Nullable T rebuild(ObjectRef object, Recipe recipe, Bytes.Receiver<T> receiver)
      throws IOException, InterruptedException {
    try {
      return holders.sum(
          recipe,
          List.of(),
          object.getSize(),
          sum -> receiver.receive(sum.checkedBy(ObjectVerifier.ofObject(object.getId()))));
    } catch (Sum.TermFailed | DamagedObjectException _) {
      return null;
    }
  }

  public ListPages readList(Contact keeper, ReadList request)
      throws IOException, InterruptedException {
    return ListTransfer.read(holders, keeper, request);
  }

  public PeerChooser chooser() {
    return holders.chooser();
  }

  public boolean isSuspect(String peer) {
    return holders.chooser().isSuspect(peer);
  }

  /** A peer tells it of its attempts. */
  public Grace grace() {
    return holders.chooser().grace();
  }

  /** Adds one answer about locations to others. */
  public static void append(Locations.Builder merged, Locations answer) {
    int shift = merged.getPeersCount();
    merged.addAllPeers(answer.getPeersList()).setWaking(merged.getWaking() || answer.getWaking());
    for (Location location : answer.getLocationsList()) {
      Location.Builder shifted = location.toBuilder().clearPresent().clearAway();
      location.getPresentList().forEach(peer -> shifted.addPresent(peer + shift));
      location.getAwayList().forEach(peer -> shifted.addAway(peer + shift));
      merged.addLocations(shifted);
    }
  }

  /** Asks where objects are, so that many small fetches can share one request. */
  public Locations locate(Collection<Long> objects) throws IOException, InterruptedException {
    return Fetch.locate(requests, objects, List.of());
  }

  /**
   * Has every present holder read and check its copies of these objects. A holder takes a damaged
   * copy out of service and tells the coordinator, which repairs it.
   */
  public CopyCheck checkCopies(Collection<Long> objects) throws IOException, InterruptedException {
    return interruptibly(() -> CopyCheck.ofObjects(holders, locate(objects)));
  }

  /** The same, and for those with no sound copy in reach, the blocks that would rebuild them. */
  public CopyCheck checkCopiesOrParity(Collection<Long> objects)
      throws IOException, InterruptedException {
    CopyCheck own = checkCopies(objects);
    List<Long> rest = objects.stream().filter(id -> !own.sound().containsKey(id)).toList();
    return interruptibly(
        () -> own.withRecipes(holders, Fetch.locate(requests, rest, own.unreached())));
  }

  /** The same for everything that these peers hold, parity and map outputs included. */
  public CopyCheck checkPeers(Collection<Contact> peers) throws IOException, InterruptedException {
    return interruptibly(() -> CopyCheck.ofPeers(holders, peers));
  }

  private <T> Fetched<T> fetch(
      Collection<ObjectSlice> pieces,
      Locations known,
      Destination<T> destination,
      LongConsumer progress)
      throws IOException, InterruptedException {
    var fetch = new Fetch<>(holders, requests, pieces, destination, progress);
    return interruptibly(() -> fetch.run(known));
  }

  private interface Call<T> {
    T run() throws IOException, InterruptedException;
  }

  /** Streams and file channels report an interrupt as an IOException, with the flag still set. */
  private static <T> T interruptibly(Call<T> call) throws IOException, InterruptedException {
    try {
      return call.run();
    } catch (IOException e) {
      if (Thread.interrupted()) {
        throw new InterruptedException(e.getMessage());
      }
      throw e;
    }
  }
}
