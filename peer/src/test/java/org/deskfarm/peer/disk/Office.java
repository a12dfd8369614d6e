package org.deskfarm.peer.disk;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.env.Requests;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Copy;
import org.deskfarm.format.wire.Extent;
import org.deskfarm.format.wire.Locate;
import org.deskfarm.format.wire.Location;
import org.deskfarm.format.wire.Locations;
import org.deskfarm.format.wire.Place;
import org.deskfarm.format.wire.Placement;
import org.deskfarm.format.wire.Placements;
import org.deskfarm.format.wire.Purpose;
import org.deskfarm.format.wire.Recipe;
import org.deskfarm.format.wire.Refusal;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.Request;
import org.deskfarm.format.wire.StoreReply;
import org.deskfarm.format.wire.StoreRequest;
import org.deskfarm.format.wire.StoredObject;
import org.deskfarm.net.Authority;
import org.deskfarm.net.EventLoop;
import org.deskfarm.net.Transport;
import org.deskfarm.transfer.Fetched;
import org.deskfarm.transfer.ObjectSlice;
import org.deskfarm.transfer.Transfers;

/**
 * Some peers and a client in one process, around a plain coordinator that places on the first peers
 * that it may, and that never notices a departure.
 */
final class Office implements Requests, Closeable {
  private static final Authority AUTHORITY = Authority.create();

  final List<TestPeer> peers = new ArrayList<>();
  final Map<Long, Recipe> recipes = new ConcurrentHashMap<>();

  /** Offered, in this order, in place of a recipe that needs a peer which is to be avoided. */
  final List<Recipe> spareRecipes = new ArrayList<>();

  final AtomicInteger requests = new AtomicInteger();
  final Transfers client;

  private final Path folder;
  private final EventLoop loop = new EventLoop();
  private final List<Closeable> closeables = new ArrayList<>();
  private final Map<Long, StoredObject> stored = new ConcurrentHashMap<>();
  private volatile List<TestPeer> only = List.of();

  /** Each letter of {@code floors} is a peer on that floor. */
  Office(Path folder, String floors) throws IOException, InterruptedException {
    this.folder = folder;
    for (String floor : floors.split("", -1)) {
      if (!floor.isEmpty()) {
        add(floor, Long.MAX_VALUE);
      }
    }
    client = new Transfers(transport(Identity.Role.USER, "ann").streams(), this, "");
  }

  TestPeer add(String floor, long allowance) throws IOException, InterruptedException {
    peers.add(start(peers.size(), floor, allowance));
    return peers.getLast();
  }

  TestPeer start(int number, String floor, long allowance)
      throws IOException, InterruptedException {
    String name = Integer.toString(number);
    var peer =
        new TestPeer(
            folder.resolve(name), name, floor, allowance, transport(Identity.Role.PEER, name));
    closeables.add(peer);
    return peer;
  }

  TestPeer peer(int number) {
    return peers.get(number);
  }

  Relay silenceAfter(int peer, long bytes) throws IOException {
    Contact contact = peer(peer).contact;
    var relay = new Relay(contact.getPort(), bytes);
    closeables.add(relay);
    peer(peer).contact = contact.toBuilder().setPort(relay.port()).build();
    return relay;
  }

  /** Stores it through the client, and returns the names of its holders. */
  List<String> put(Sample sample) throws IOException, InterruptedException {
    return record(client.store(sample.ref(), sample.bytes(), Purpose.FILE));
  }

  /** However slow one of them is, no other peer takes its place. */
  void putOnFirstThree(Sample sample) throws IOException, InterruptedException {
    only = List.copyOf(peers.subList(0, 3));
    put(sample);
    only = List.of();
  }

  /** The same with a client of its own, which has no placements in hand. */
  void putOn(Sample sample, int... holders) throws IOException, InterruptedException {
    only = IntStream.of(holders).mapToObj(this::peer).toList();
    Transfers writer = peer(holders[0]).storage.transfers(this);
    Path file = Files.write(folder.resolve(ObjectIds.name(sample.id())), sample.array());
    record(writer.store(sample.ref(), file, Place.getDefaultInstance(), _ -> {}));
    Files.delete(file);
    only = List.of();
  }

  List<String> record(StoredObject object) {
    stored.put(object.getObject().getId(), object);
    return object.getCopiesList().stream().map(Copy::getPeer).toList();
  }

  Fetched<ByteBuffer> get(ObjectSlice... pieces) throws IOException, InterruptedException {
    return client.fetchToMemory(List.of(pieces), Locations.getDefaultInstance(), _ -> {});
  }

  Fetched<Extent> fetch(TestPeer reader, List<ObjectSlice> pieces)
      throws IOException, InterruptedException {
    Path scratch = Files.createTempDirectory(folder, "scratch");
    return reader
        .storage
        .transfers(this)
        .fetchToFiles(
            pieces, Locations.getDefaultInstance(), _ -> scratch.resolve("pieces"), _ -> {});
  }

  @Override
  public Reply ask(Request.Builder request) {
    requests.incrementAndGet();
    StoreRequest store = request.getStore();
    StoreReply.Builder reply =
        store.hasPlace()
            ? StoreReply.newBuilder().setPlacements(place(store.getPlace()))
            : StoreReply.newBuilder().setLocations(locate(store.getLocate()));
    return Reply.newBuilder().setStore(reply).build();
  }

  private Placements.Builder place(Place place) {
    int wanted = 3 - place.getHoldersCount();
    List<Contact> targets =
        (only.isEmpty() ? peers : only)
            .stream()
                .map(peer -> peer.contact)
                .filter(peer -> !place.getHoldersList().contains(peer.getName()))
                .filter(peer -> !place.getAvoidList().contains(peer.getName()))
                .filter(peer -> !place.getSuspectsList().contains(peer.getName()))
                .limit(wanted)
                .toList();
    if (targets.size() < wanted) {
      throw new Refused(Refusal.Reason.UNAVAILABLE, "too few peers");
    }
    Placement placement = Placement.newBuilder().addAllTargets(targets).build();
    return Placements.newBuilder()
        .addAllPlacements(Collections.nCopies(place.getCount(), placement));
  }

  private Locations.Builder locate(Locate locate) {
    Locations.Builder locations = Locations.newBuilder();
    peers.forEach(peer -> locations.addPeers(peer.contact));
    for (long id : locate.getObjectsList()) {
      StoredObject object = stored.get(id);
      if (object != null) {
        Location.Builder location = Location.newBuilder().setObject(object.getObject());
        object.getCopiesList().stream()
            .map(Copy::getPeer)
            .filter(peer -> !locate.getAvoidList().contains(peer))
            .forEach(peer -> location.addPresent(Integer.parseInt(peer)));
        if (location.getPresentCount() == 0 && recipes.containsKey(id)) {
          location.setRecipe(
              Stream.concat(Stream.of(recipes.get(id)), spareRecipes.stream())
                  .filter(recipe -> doesWithout(recipe, locate.getAvoidList()))
                  .findFirst()
                  .orElse(recipes.get(id)));
        }
        locations.addLocations(location);
      }
    }
    return locations;
  }

  private static boolean doesWithout(Recipe recipe, List<String> avoided) {
    return recipe.getTermsList().stream()
        .allMatch(
            term ->
                term.getHoldersList().stream().anyMatch(each -> !avoided.contains(each.getName())));
  }

  private Transport transport(Identity.Role role, String name) throws IOException {
    var transport = new Transport(AUTHORITY.issue(new Identity(role, name)), loop);
    closeables.add(transport::close);
    return transport;
  }

  @Override
  public void close() throws IOException {
    for (Closeable closeable : closeables) {
      closeable.close();
    }
    loop.close();
  }
}
