package org.deskfarm.lab.night;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.deskfarm.core.store.repair.ParityPlanner;
import org.deskfarm.core.store.state.BulkCopies;
import org.deskfarm.core.store.state.ParityGroups;
import org.deskfarm.core.store.state.PeerRecord;
import org.deskfarm.core.store.tags.TagDigests;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.object.ObjectWriter;
import org.deskfarm.format.text.ChunkCutter;
import org.deskfarm.format.wire.AddChunks;
import org.deskfarm.format.wire.BeginPut;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.CommitPut;
import org.deskfarm.format.wire.GroupFact;
import org.deskfarm.format.wire.KeptState;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.PutFile;
import org.deskfarm.format.wire.StoreRecord;
import org.deskfarm.format.wire.TimePassed;
import org.deskfarm.lab.office.Evening;
import org.deskfarm.lab.office.Scenario;
import org.jspecify.annotations.Nullable;

/** Stores every chunk of the history, in the catalogue and on the disks. */
final class StoredHistory {
  static final String FOLDER = "/claims";

  /** The claims that an incremental job has not seen. It sorts after the history. */
  static final String TODAY = "/today";

  static final ByteString KEY = ByteString.copyFrom(new byte[32]);

  /** A whole number of parity groups. */
  private static final int FILE_STEP = 192;

  private static final int LENGTH = ChunkCutter.DEFAULT_CHUNK_SIZE;
  private static final long SIZE = (long) (LENGTH * RiskCosts.STORED);
  private static final int DAYS = 1_200;

  /** The objects of one lease, whose ids follow each other. A tag's digest is 0 if it has none. */
  private record Leased(long first, LongList sizes, LongList tags) {}

  final int chunks;

  /** The PCs that the job could have. */
  final BitSet usable;

  /**
   * By zone, how many chunks its usable PCs hold alone, and with others. Then how many none does.
   */
  final int[] heldOnlyIn;

  final int[] heldAlsoIn;

  int orphans;

  /** How long ago the next put was made: one each day. */
  private Duration age = Duration.ZERO;

  /** About a day's claims. */
  private final int chunksPerFile;

  private final Site site;
  private final NightSeat seat;
  private final BitSet present;
  private final HolderDraws draws;
  private final Int2ObjectMap<Leased> leases = new Int2ObjectOpenHashMap<>();

  /** By PC, its number in the catalogue. */
  private final IntList peerNumbers = new IntArrayList();

  /** The job starts at {@code startMillis} of the evening. */
  StoredHistory(Site site, Evening evening, long startMillis) {
    this.site = site;
    seat = site.seat;
    heldOnlyIn = new int[site.scenario.hardware().premises().zones()];
    heldAlsoIn = new int[heldOnlyIn.length];
    chunks = (int) Math.ceilDiv(site.scenario.job().readBytes(), LENGTH);
    chunksPerFile =
        FILE_STEP * (int) Math.ceilDiv(site.scenario.dataBytes(), (long) LENGTH * DAYS * FILE_STEP);
    present = evening.presentAt(startMillis);
    usable = site.scenario.rules().wakes() ? evening.withinCallAfter(startMillis) : present;
    draws =
        new HolderDraws(
            site.scenario.hardware(), evening, startMillis, site.timeline.random().split());
  }

  /** With a state, also that and the next day's claims. */
  void load(@Nullable KeptState state) {
    load(state, present);
  }

  /** {@code opening} are the PCs that the leader will find, some time before the job. */
  void load(@Nullable KeptState state, BitSet opening) {
    loadHistory();
    seat.restore(state == null ? seat.snapshot() : withNextDay(state));
    TagDigests.forEach(
        seat.catalogue(),
        (object, digest) -> {
          Leased leased = leases.get(ObjectIds.lease(object));
          leased.tags.set((int) (object - leased.first), digest);
        });
    logAbsences(opening);
    site.pcs.parallelStream().filter(pc -> pc.stores).forEach(this::fillDisk);
  }

  /** Or the leader, which is new, would take them all to have left this moment. */
  private void logAbsences(BitSet opening) {
    var passed = Scenario.wakingSeen().getTimePassed().toBuilder();
    site.pcs.stream()
        .filter(pc -> !opening.get(pc.number))
        .forEach(pc -> passed.addAway(pc.name()));
    seat.load(StoreRecord.newBuilder().setTimePassed(passed), Duration.ZERO);
  }

  private void loadHistory() {
    age = Duration.ofDays(Math.ceilDiv(chunks, chunksPerFile) + 1L);
    for (NightPc pc : site.pcs) {
      seat.load(StoreRecord.newBuilder().setJoined(pc.info), age);
      peerNumbers.add(record(pc).number);
    }
    long all = Math.ceilDiv(site.scenario.dataBytes(), LENGTH);
    for (int first = 0; first < chunks; first += chunksPerFile) {
      put(FOLDER + "/" + first, Math.min(chunksPerFile, chunks - first), true);
      age = age.minusDays(1);
    }
    putUnread("/older", all - chunks);
    for (int output = 0; output < site.scenario.earlierOutputs(); output++) {
      putUnread(
          "/earlier-risk-" + output,
          (long) Math.ceil(chunks * RiskCosts.OUTPUT / RiskCosts.STORED));
    }
  }

  private void putUnread(String folder, long count) {
    for (long first = 0; first < count; first += chunksPerFile) {
      put(folder + "/" + first, (int) Math.min(chunksPerFile, count - first), false);
    }
  }

  /**
   * Adds a day's claims, and the state that a run over the history left, as a day has spread it.
   */
  private List<ByteString> withNextDay(KeptState state) {
    age = Duration.ZERO;
    put(TODAY, Math.ceilDiv(chunks, DAYS), false);
    KeptState.Builder stored = state.toBuilder();
    List<ObjectRef.Builder> runs = StateFile.runs(stored);
    List<IntList> holders = new ArrayList<>();
    for (var range : state.getBase().getRangesList()) {
      // The PC that folded a range kept a copy of each of its runs.
      IntList first = draws.ofChunk();
      Stream.iterate(first, _ -> draws.ofChunkOn(first.getInt(0)))
          .limit(range.getRunsCount())
          .forEach(holders::add);
    }
    Stream.generate(draws::ofChunk)
        .limit((long) runs.size() - holders.size())
        .forEach(holders::add);
    long[] sizes = runs.stream().mapToLong(ObjectRef.Builder::getSize).toArray();
    int lease = put(StateFile.PATH, sizes, holders::get, false);
    IntStream.range(0, runs.size())
        .forEach(run -> runs.get(run).setId(ObjectIds.first(lease) + run));
    return StateFile.write(seat.snapshot(), stored.build());
  }

  /** With the tags that it has had for long. */
  private void fillDisk(NightPc pc) {
    long[] objects;
    synchronized (this) {
      objects = seat.catalogue().objects.objectsOf(record(pc));
    }
    long[] sizes = new long[objects.length];
    long[] tags = new long[objects.length];
    // In a loop of its own, so that the cache misses overlap.
    for (int i = 0; i < objects.length; i++) {
      Leased leased = leases.get(ObjectIds.lease(objects[i]));
      sizes[i] = leased.sizes.getLong((int) (objects[i] - leased.first));
      tags[i] = leased.tags.getLong((int) (objects[i] - leased.first));
    }
    pc.disk.expect(objects.length, (int) Arrays.stream(tags).filter(tag -> tag != 0).count());
    for (int i = 0; i < objects.length; i++) {
      pc.disk.add(objects[i], sizes[i]);
      if (tags[i] != 0) {
        pc.disk.tags.putDigest(objects[i], tags[i]);
      }
    }
  }

  private PeerRecord record(NightPc pc) {
    return requireNonNull(seat.catalogue().peers.named(pc.name()));
  }

  private void put(String path, int count, boolean read) {
    put(path, LongStream.generate(() -> SIZE).limit(count).toArray(), _ -> draws.ofChunk(), read);
  }

  /** Stores objects of these sizes, and returns their lease. */
  private int put(String path, long[] sizes, IntFunction<IntList> holdersOf, boolean read) {
    int count = sizes.length;
    var begin = BeginPut.newBuilder().setPath(path).setKey(KEY);
    int lease =
        seat.load(StoreRecord.newBuilder().setBeginPut(begin), age).getPutBegun().getLease();
    var add = AddChunks.newBuilder().setLease(lease);
    for (int i = 0; i < count; i++) {
      long id = ObjectIds.first(lease) + i;
      Chunk.Builder chunk =
          add.addChunksBuilder().getChunkBuilder().setOffset((long) i * LENGTH).setLength(LENGTH);
      chunk.setLine(1 + i).getObjectBuilder().setId(id).setSize(sizes[i]);
    }
    seat.load(StoreRecord.newBuilder().setAddChunks(add), age);
    for (int i = 0; i < count; i++) {
      long id = ObjectIds.first(lease) + i;
      IntList holders = holdersOf.apply(i);
      holders.forEach(pc -> addCopy(id, pc));
      if (read) {
        countReach(id, holders);
      }
    }
    noteSizes(ObjectIds.first(lease), sizes);
    var file = PutFile.newBuilder().setSize((long) count * LENGTH);
    seat.load(
        StoreRecord.newBuilder()
            .setCommitPut(CommitPut.newBuilder().setLease(lease).addFiles(file)),
        age);
    while (seat.catalogue().holdings.deferred.pending()) {
      seat.load(StoreRecord.newBuilder().setTimePassed(TimePassed.getDefaultInstance()), age);
    }
    // A large put is planned in batches, and each plan's parity is under the next lease.
    for (int next = lease + 1; seat.catalogue().holdings.groups.anyUnplanned(); next++) {
      loadParity(next, sizes);
    }
    return lease;
  }

  private void loadParity(int lease, long[] sizes) {
    StoreRecord.Builder plan = ParityPlanner.nextPlan(seat.catalogue());
    seat.load(plan, age);
    long firstParity = ParityGroups.startOfParity(lease, plan.getParityPlan().getGroupsList());
    int parity =
        plan.getParityPlan().getGroupsList().stream().mapToInt(GroupFact::getParityCount).sum();
    long[] paritySizes = new long[parity];
    for (int i = 0; i < parity; i++) {
      paritySizes[i] = ObjectWriter.paritySize(sizes[i % sizes.length]);
      addCopy(firstParity + i, draws.ofParity());
    }
    noteSizes(firstParity, paritySizes);
  }

  private void addCopy(long object, int pc) {
    BulkCopies.enter(seat.catalogue(), object, peerNumbers.getInt(pc));
  }

  private void noteSizes(long first, long[] sizes) {
    leases.put(
        ObjectIds.lease(first),
        new Leased(first, LongArrayList.wrap(sizes), LongArrayList.wrap(new long[sizes.length])));
  }

  private void countReach(long chunk, IntList holders) {
    var zones = new BitSet();
    boolean held = false;
    for (int i = 0; i < holders.size(); i++) {
      held |= present.get(holders.getInt(i));
      if (usable.get(holders.getInt(i))) {
        zones.set(site.scenario.hardware().zoneOf(holders.getInt(i)));
      }
    }
    orphans += zones.isEmpty() ? 1 : 0;
    if (!held) {
      site.orphans.add(chunk);
    }
    int[] counts = zones.cardinality() == 1 ? heldOnlyIn : heldAlsoIn;
    for (int zone = zones.nextSetBit(0); zone >= 0; zone = zones.nextSetBit(zone + 1)) {
      counts[zone]++;
    }
  }
}
