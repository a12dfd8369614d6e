package org.deskfarm.peer.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.Acquire;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.DeleteObjects;
import org.deskfarm.format.wire.ListInventory;
import org.deskfarm.format.wire.StoreEvent;
import org.deskfarm.format.wire.StoreOrder;
import org.deskfarm.net.Streams;
import org.deskfarm.net.Transport;

/** A peer's storage on a real disk and a real port. */
final class TestPeer implements Closeable {
  static final long RESERVE = 1_000_000;

  final Path root;
  final FaultyVolume volume;
  final PeerStorage storage;
  final BlockingQueue<StoreEvent> events = new LinkedBlockingQueue<>();

  /** Who opened each stream that this peer served. */
  final List<String> callers = new CopyOnWriteArrayList<>();

  /** What the coordinator tells others. */
  volatile Contact contact;

  /** While it is shut, the peer answers pings but no request. */
  volatile CountDownLatch mayServe = new CountDownLatch(0);

  private final Transport transport;

  TestPeer(Path root, String name, String floor, long allowance, Transport transport)
      throws IOException, InterruptedException {
    this.root = Files.createDirectories(root);
    this.transport = transport;
    contact =
        Contact.newBuilder()
            .setName(name)
            .setFloor(floor)
            .setHost("127.0.0.1")
            .setPort(transport.listen("127.0.0.1", 0))
            .build();
    volume = new FaultyVolume(root);
    var holdings = new Holdings(volume, allowance, RESERVE, events::add);
    storage = new PeerStorage(root, volume, holdings, contact, transport);
    volume.steps.clear();
    Streams.Handler server = storage.server();
    transport
        .streams()
        .serveWith(
            stream -> {
              callers.add(stream.remote().name());
              mayServe.await();
              server.serve(stream);
            });
  }

  Path fileOf(long id) {
    return root.resolve("objects").resolve(ObjectIds.name(id));
  }

  void rot(long id, long position) throws IOException {
    byte[] bytes = Files.readAllBytes(fileOf(id));
    bytes[Math.floorMod(position, bytes.length)] ^= 1;
    Files.write(fileOf(id), bytes);
  }

  StoreEvent nextEvent() throws InterruptedException {
    return events.take();
  }

  List<Long> inventory() throws InterruptedException {
    storage.execute(
        StoreOrder.newBuilder().setListInventory(ListInventory.getDefaultInstance()).build());
    StoreEvent event = nextEvent();
    assertThat(event.hasInventory()).as("%s is an inventory", event).isTrue();
    return event.getInventory().getObjectsList();
  }

  void acquire(Acquire.Builder order) {
    storage.execute(StoreOrder.newBuilder().setAcquire(order).build());
  }

  void delete(long id) {
    storage.execute(
        StoreOrder.newBuilder().setDelete(DeleteObjects.newBuilder().addObjects(id)).build());
  }

  @Override
  public void close() throws IOException {
    transport.close();
    storage.close();
  }
}
