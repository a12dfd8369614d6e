package org.deskfarm.peer.disk;

import java.io.Closeable;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.deskfarm.core.env.Requests;
import org.deskfarm.core.node.Storage;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.DiskState;
import org.deskfarm.format.wire.Extent;
import org.deskfarm.format.wire.SendOut;
import org.deskfarm.format.wire.StoreEvent;
import org.deskfarm.format.wire.StoreOrder;
import org.deskfarm.format.wire.TrunkAllowance;
import org.deskfarm.format.wire.TrunkUse;
import org.deskfarm.net.PeerConfig;
import org.deskfarm.net.Streams;
import org.deskfarm.net.Transport;
import org.deskfarm.transfer.Holders;
import org.deskfarm.transfer.LocalStore;
import org.deskfarm.transfer.TransferServer;
import org.deskfarm.transfer.Transfers;
import org.jspecify.annotations.Nullable;

/**
 * A peer's part in the store: it keeps objects in a folder, serves them, scrubs them and carries
 * out the coordinator's orders. Any thread may call it, and no call waits for the disk or the
 * network unless it says so.
 */
public final class PeerStorage implements Storage, Closeable {
  private static final Duration SHORTEST_SCRUB_REST = Duration.ofSeconds(30);

  /** An idle peer reports no more often, and a write measures for itself. */
  private static final Duration MEASURING_REST = Duration.ofSeconds(1);

  private static final int MEASURES_PER_TIDYING = 60;

  private final ObjectFolder folder;
  private final Holdings holdings;
  private final ObjectStore store;
  private final Holders holders;
  private final TransferServer server;
  private final OrderExecutor orders;
  private final TagStore tags;
  private final QuarantineNote quarantine;
  final Rechecker rechecker;
  private final ExecutorService background =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("store-", 0).daemon().factory());

  private volatile IntSupplier unpackedCopies = () -> 0;
  private Stopwatch syncs = new Stopwatch();

  /**
   * Opens or creates the store in {@code root}, a folder of its own, and serves its streams.
   *
   * @param events is called from any thread, under a lock and in order: it must only queue them
   */
  public static PeerStorage open(
      Path root, PeerConfig config, Transport transport, Consumer<StoreEvent> events)
      throws IOException, InterruptedException {
    Streams streams = transport.streams();
    var volume = new SystemVolume(Files.createDirectories(root));
    var holdings =
        new Holdings(volume, config.diskAllowanceBytes(), config.diskReserveBytes(), events);
    var storage = new PeerStorage(root, volume, holdings, config.contact(), transport);
    storage.syncs = volume.waits;
    storage.measure();
    storage
        .holders
        .chooser()
        .complainTo(peer -> events.accept(StoreEvent.newBuilder().setFailedPeer(peer).build()));
    streams.serveWith(storage.server());
    storage.startScrubbing(SHORTEST_SCRUB_REST);
    storage.background.execute(storage.rechecker);
    storage.background.execute(storage::keepMeasuring);
    return storage;
  }

  /** Times the waits for this disk. */
  public Stopwatch syncs() {
    return syncs;
  }

  PeerStorage(Path root, Volume volume, Holdings holdings, Contact self, Transport transport)
      throws IOException, InterruptedException {
    this.holdings = holdings;
    folder = new ObjectFolder(root, volume);
    store = new ObjectStore(self.getName(), folder, volume, holdings);
    holders = new Holders(transport.streams(), self.getFloor(), store);
    server = new TransferServer(holders, store);
    var tagFiles = new TagFiles(root.resolve("tags"), volume);
    tags = new TagStore(tagFiles, transport.notary()::bars, holdings::tell);
    orders = new OrderExecutor(store, tags, holdings, holders, background);
    quarantine = new QuarantineNote(root, volume, background);
    rechecker = new Rechecker(store, folder, holdings);
  }

  /** Finds out how much of the disk is free, for {@link #state}. This blocks. */
  void measure() {
    try {
      holdings.measure();
    } catch (IOException _) {
      // It counts as full.
    }
  }

  private void keepMeasuring() {
    try {
      for (long round = 1; ; round++) {
        Thread.sleep(MEASURING_REST);
        measure();
        orders.oldLogs.look();
        if (round % MEASURES_PER_TIDYING == 0) {
          store.shipped.tidy();
        }
      }
    } catch (InterruptedException _) {
      // The peer is stopping.
    }
  }

  public TransferServer server() {
    return server;
  }

  void startScrubbing(Duration shortestRest) {
    background.execute(new Scrubber(store, shortestRest));
  }

  /** The most that it may store from now on. A lower allowance deletes nothing by itself. */
  public void allow(long bytes) {
    holdings.allow(bytes);
  }

  public ShippedCopies shippedCopies() {
    return store.shipped;
  }

  public boolean holds(long object) {
    return holdings.contains(object);
  }

  /** Fails if so many more bytes of scratch would eat into the owner's reserve. */
  public void requireRoom(long bytes) throws IOException {
    store.requireRoom(bytes);
  }

  public Path objectsFolder() {
    return folder.objects;
  }

  /** Random, drawn when the folder was first used. */
  public long diskId() {
    return folder.diskId();
  }

  /** Its state is also to tell of the logs that a seat has set aside there. This blocks. */
  public void watchSeat(Path folder) {
    orders.oldLogs.lieIn(folder);
  }

  /** Its state is also to tell of the copies that lie outside the store. */
  public void countUnpackedCopiesWith(IntSupplier count) {
    unpackedCopies = count;
  }

  @Override
  public DiskState state() {
    DiskState.Builder state =
        holdings.state().toBuilder().setTagsDigest(tags.digest()).setSetAside(store.aside.count());
    state
        .setQuarantinedInEpoch(quarantine.epoch())
        .setShippedCopies(unpackedCopies.getAsInt())
        .setOldLogs(orders.oldLogs.count());
    return (store.readings.diskIsHung() ? state.clearFreeBytes() : state).build();
  }

  @Override
  public List<TrunkUse> takeTrunkUses() {
    return holders.pacers().takeUses();
  }

  @Override
  public void limitTrunks(List<TrunkAllowance> allowances) {
    holders.pacers().limit(allowances);
  }

  @Override
  public void execute(StoreOrder order) {
    orders.execute(order);
  }

  @Override
  public void sendOut(SendOut order) {
    orders.sendOut(order);
  }

  @Override
  public void avoid(String peer) {
    holders.avoid(peer);
  }

  @Override
  public void noteQuarantine(long epoch) {
    quarantine.set(epoch);
  }

  @Override
  public void tasksAreRunning() {
    store.noteUse();
  }

  @Override
  public void officeHas(int peers) {
    holders.officeHas(peers);
  }

  /**
   * Drops the orders that have not begun, but for renewals. Copies that are on their way still
   * arrive.
   */
  @Override
  public void sessionEnded() {
    orders.dropUnstarted();
  }

  /**
   * For this peer's tasks; make one and share it. Keep scratch folders on the store's volume, so
   * that storing a file from one links it instead of copying it.
   */
  public Transfers transfers(Requests requests) {
    return new Transfers(holders, requests);
  }

  /**
   * Reads this peer's copy of an object that a task found damaged, if it has one. If it is damaged
   * indeed, it is reported and no longer used. This blocks.
   */
  public void check(long id) throws InterruptedException {
    store.shipped.drop(id);
    store.check(id);
  }

  /**
   * Keeps the files of the extents that lie in this peer's own copies until it is closed, even if
   * the copies are ordered deleted. Null if one of them has gone already.
   */
  public LocalStore.@Nullable Use keepFilesOf(Stream<Extent> extents) {
    String objects = folder.objects + File.separator;
    Set<Long> own =
        extents
            .filter(extent -> extent.getFile().startsWith(objects))
            .map(Extent::getObject)
            .collect(Collectors.toSet());
    LocalStore.Use loan = store.lend(own, background);
    if (own.stream().allMatch(holdings::contains)) {
      return loan;
    }
    loan.close();
    return null;
  }

  /** Stops the background work, waits for it and unlocks the folder. */
  @Override
  public void close() throws IOException {
    orders.dropUnstarted();
    orders.dropRenewals();
    background.shutdownNow();
    background.close();
    tags.close();
    store.runs.closeAll();
    folder.close();
  }
}
