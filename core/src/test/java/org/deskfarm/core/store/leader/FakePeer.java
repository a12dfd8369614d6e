package org.deskfarm.core.store.leader;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Link;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.parity.Signature;
import org.deskfarm.format.wire.Acquire;
import org.deskfarm.format.wire.Copy;
import org.deskfarm.format.wire.Delivery;
import org.deskfarm.format.wire.Dial;
import org.deskfarm.format.wire.DialResult;
import org.deskfarm.format.wire.DiskState;
import org.deskfarm.format.wire.Hello;
import org.deskfarm.format.wire.Inventory;
import org.deskfarm.format.wire.Message;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.PeerInfo;
import org.deskfarm.format.wire.Recipe;
import org.deskfarm.format.wire.Report;
import org.deskfarm.format.wire.SendOut;
import org.deskfarm.format.wire.StoreEvent;
import org.deskfarm.format.wire.StoreOrder;
import org.jspecify.annotations.Nullable;

/** A holder that keeps a few real bytes of each object, so that recipes are really computed. */
public final class FakePeer {
  public final String name;
  public final Map<Long, byte[]> disk = new TreeMap<>();

  /** Copies that a reading would find damaged. */
  public final Set<Long> rotten = new HashSet<>();

  /** Copies that failed a check, and are still on the disk. */
  public final Set<Long> setAside = new HashSet<>();

  public boolean answersVerify = true;

  /** It only offers, and passes over every order about them. */
  public boolean offersToKeepTags;

  public final List<String> woke = new ArrayList<>();
  public PeerInfo info;
  public long freeBytes = 100_000_000_000L;

  /** If set, its free space follows what it holds. */
  public long diskBytes;

  public boolean up;
  public boolean asleep;
  public boolean runsTasks;
  public boolean failsAcquires;

  /** Behind a firewall, one way or the other. */
  public boolean takesCalls = true;

  public boolean makesCalls = true;
  public long computingMillis;

  /** How long a message takes in each direction. */
  public long delayMillis = 1;

  private final FakeOffice office;
  private @Nullable Connection connection;
  private long sessions;

  FakePeer(FakeOffice office, PeerInfo info) {
    this.office = office;
    this.info = info;
    name = info.getContact().getName();
    office.loop.every(500, () -> report(List.of()));
  }

  public String floor() {
    return info.getContact().getFloor();
  }

  Copy copy() {
    return Copy.newBuilder().setPeer(name).setDisk(info.getDisk()).build();
  }

  /** Opens a new session with whoever leads now. */
  public void join() {
    up = true;
    var opened = new Connection(office.term, ++sessions);
    connection = opened;
    var hello =
        Hello.newBuilder()
            .setSession(sessions)
            .setInfo(info)
            .setReport(opened.next(List.of()))
            .build();
    opened.toLeader(() -> opened.term.sessionManager.hello(opened, hello));
  }

  public void leave() {
    Connection old = connection;
    up = false;
    connection = null;
    if (old != null) {
      old.toLeader(() -> old.term.sessionManager.broken(old));
    }
  }

  public void wipe() {
    leave();
    disk.clear();
    info = info.toBuilder().setDisk(info.getDisk() + 1).build();
  }

  public void damage(long id) {
    setAside(StoreEvent.newBuilder().setDamaged(id));
  }

  /** Gives its copy other bytes with good checksums, which only a key can tell. */
  public void forge(long id) {
    byte[] bytes = requireNonNull(disk.get(id)).clone();
    bytes[0]++;
    disk.put(id, bytes);
  }

  private void setAside(StoreEvent.Builder damage) {
    disk.remove(damage.getDamaged());
    setAside.add(damage.getDamaged());
    report(List.of(damage.build()));
  }

  public void offerToDeleteSetAside() {
    report(setAside.stream().map(id -> StoreEvent.newBuilder().setSetAside(id).build()).toList());
  }

  public void complainOf(FakePeer other) {
    report(List.of(StoreEvent.newBuilder().setFailedPeer(other.name).build()));
  }

  private void report(List<StoreEvent> events) {
    Connection current = connection;
    if (current != null && !asleep) {
      Report report = current.next(events);
      current.toLeader(() -> current.term.sessionManager.report(current, report));
    }
  }

  private void obey(StoreOrder order) {
    office.orders.add(new FakeOffice.Given(office.loop.now(), this, order));
    switch (order.getKindCase()) {
      case LIST_INVENTORY -> {
        var inventory = Inventory.newBuilder().addAllObjects(disk.keySet());
        report(List.of(StoreEvent.newBuilder().setInventory(inventory).build()));
      }
      case DELETE -> {
        order.getDelete().getObjectsList().forEach(id -> office.delete(this, id));
        order.getDelete().getSetAsideList().forEach(setAside::remove);
      }
      case VERIFY -> verify(order.getVerify());
      case ACQUIRE -> {
        Acquire acquire = order.getAcquire();
        long millis = acquire.getObject().getSize() * 1000 / acquire.getBytesPerSecond();
        office.loop.after(
            millis + (acquire.getParity() ? computingMillis : 0), () -> finish(acquire));
      }
      case CHECK_SEAL -> {
        long id = order.getCheckSeal().getObject().getId();
        if (disk.containsKey(id) && !Arrays.equals(disk.get(id), office.truth.get(id))) {
          setAside(StoreEvent.newBuilder().setDamaged(id).setFailedSeal(true));
        }
      }
      case DEPOTS, DELETE_OLD_LOGS -> {}
      case TAGS -> assertThat(offersToKeepTags).as("it offered to keep tags").isTrue();
      case KIND_NOT_SET -> throw new AssertionError("an empty order");
    }
  }

  /** Rot is found out when a copy is read. */
  public boolean canRead(long id) {
    if (rotten.remove(id)) {
      damage(id);
    }
    return disk.containsKey(id);
  }

  private void verify(long id) {
    if (!answersVerify) {
      return;
    }
    var answer = StoreEvent.newBuilder().setUnsound(id);
    if (canRead(id)) {
      var signature = new Signature();
      signature.update(ByteBuffer.wrap(disk.get(id)));
      answer.setSound(id).setDigest(Arrays.hashCode(disk.get(id))).setSignature(signature.value());
    }
    report(List.of(answer.build()));
  }

  private void finish(Acquire order) {
    if (!up) {
      return;
    }
    long id = order.getObject().getId();
    byte[] bytes =
        order.hasRecipe()
            ? office.compute(order.getRecipe())
            : office.read(id, order.getSourcesList());
    if (bytes == null || failsAcquires) {
      report(List.of(StoreEvent.newBuilder().setAcquireFailed(id).build()));
      return;
    }
    for (Delivery delivery : order.getDeliveriesList()) {
      Recipe.Builder recipe = order.getRecipe().toBuilder();
      for (int i = 0; i < recipe.getTermsCount(); i++) {
        recipe.getTermsBuilder(i).setCoefficient(delivery.getCoefficients(i));
      }
      FakePeer target = office.peer(delivery.getTarget().getName());
      if (target.up && !target.failsAcquires) {
        target.keep(
            order.getObject().toBuilder().setId(delivery.getObject()).build(),
            requireNonNull(office.compute(recipe.build())));
      }
    }
    keep(order.getObject(), bytes);
  }

  private void sendOut(SendOut order) {
    for (ObjectRef object : order.getObjectsList()) {
      byte[] bytes = disk.get(object.getId());
      FakePeer target = office.peer(order.getTarget().getName());
      if (bytes != null && target.up && !target.failsAcquires) {
        target.keep(object, bytes);
      }
    }
  }

  private void keep(ObjectRef object, byte[] bytes) {
    assertThat(bytes).isEqualTo(office.truth.computeIfAbsent(object.getId(), _ -> bytes));
    disk.put(object.getId(), bytes);
    report(List.of(StoreEvent.newBuilder().setAcquired(object).build()));
  }

  private final class Connection implements Link {
    final FakeOffice.Term term;
    private final long session;
    private long reports;

    Connection(FakeOffice.Term term, long session) {
      this.term = term;
      this.session = session;
    }

    Report next(List<StoreEvent> events) {
      long digest = disk.keySet().stream().mapToLong(ObjectIds::hash).sum();
      var state =
          DiskState.newBuilder()
              .setInventoryDigest(digest)
              .setFreeBytes(freeBytes)
              .setSetAside(setAside.size());
      if (offersToKeepTags) {
        state.setTagsDigest(0);
      }
      if (diskBytes > 0) {
        long used = disk.size() * FakeOffice.CHUNK_BYTES;
        state.setUsedBytes(used).setFreeBytes(diskBytes - used);
      }
      return Report.newBuilder()
          .setBusyBeatMillis(runsTasks ? 500 : 0)
          .setSession(session)
          .setNumber(reports++)
          .setDisk(state)
          .addAllStore(events)
          .build();
    }

    void dial(Dial dial) {
      FakePeer callee = office.peer(dial.getPeer().getName());
      var result =
          DialResult.newBuilder()
              .setCheck(dial.getCheck())
              .setPeer(callee.name)
              .setAnswered(makesCalls && callee.up && callee.takesCalls);
      Report report = next(List.of()).toBuilder().addDialled(result).build();
      toLeader(() -> term.sessionManager.report(this, report));
    }

    void toLeader(Runnable delivery) {
      office.loop.after(delayMillis, () -> term.deliver(delivery));
    }

    @Override
    public Identity remote() {
      return new Identity(Identity.Role.PEER, name);
    }

    @Override
    public void send(Message message) {
      office.loop.after(
          delayMillis,
          () -> {
            if (equals(connection) && message.hasDismissal()) {
              sendOut(message.getDismissal().getSendOut());
              join();
            } else if (equals(connection)) {
              message.getOrders().getStoreList().forEach(FakePeer.this::obey);
              message.getOrders().getDialsList().forEach(this::dial);
              message
                  .getOrders()
                  .getWakesList()
                  .forEach(call -> woke.add(call.getPeer().getName()));
            }
          });
    }
  }
}
