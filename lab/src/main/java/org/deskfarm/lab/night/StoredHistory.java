package org.deskfarm.lab.night;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.deskfarm.core.store.state.ParityGroups;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.Replication;
import org.deskfarm.format.object.ObjectWriter;
import org.deskfarm.format.text.ChunkCutter;
import org.deskfarm.format.wire.AddChunks;
import org.deskfarm.format.wire.BeginPut;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.CommitPut;
import org.deskfarm.format.wire.CopiesChanged;
import org.deskfarm.format.wire.GroupFact;
import org.deskfarm.format.wire.KeptState;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.PutChunk;
import org.deskfarm.format.wire.PutFile;
import org.deskfarm.format.wire.StoreRecord;
import org.deskfarm.format.wire.TimePassed;
import org.deskfarm.lab.office.Evening;
import org.deskfarm.lab.pc.ObjectDisk;

/**
 * Stores every chunk of the history, laid out as the office model's few large chunks are. Each
 * takes after one of those: it has as many copies, on PCs of the same zones that are there or away
 * at the same times. Parity is on any PC.
 */
final class StoredHistory {
  static final String FOLDER = "/claims";

  /** The claims that an incremental job has not seen. It sorts after the history. */
  static final String TODAY = "/today";

  static final ByteString KEY = ByteString.copyFrom(new byte[32]);

  /** About a day's claims, and a whole number of parity groups. */
  private static final int CHUNKS_PER_FILE = 2_304;

  private static final int LENGTH = ChunkCutter.DEFAULT_CHUNK_SIZE;
  private static final long SIZE = (long) (LENGTH * RiskCosts.STORED);
  private static final int DAYS = 1_200;
  private static final int DRAWS = 8;

  private record Kind(int zone, boolean stores, boolean present, boolean presentLater) {}

  final int chunks;

  /**
   * By zone, how many chunks its present PCs hold alone, and with others. Then how many none does.
   */
  final int[] heldOnlyIn;

  final int[] heldAlsoIn;

  int orphans;

  /** How long ago the next put was made: one each day. */
  private Duration age = Duration.ZERO;

  private final Site site;
  private final Evening evening;
  private final BitSet present;
  private final List<NightPc> desktops;
  private final RandomGenerator random;
  private final List<List<NightPc>> alike = new ArrayList<>();

  /** By PC, each object's id and size. Filling one disk at a time spares a cache miss for each. */
  private final List<LongList> unwritten = new ArrayList<>();

  /** The job starts at {@code startMillis} of the evening. */
  StoredHistory(Site site, Evening evening, long startMillis) {
    this.site = site;
    this.evening = evening;
    desktops = site.pcs.stream().filter(pc -> pc.stores).toList();
    heldOnlyIn = new int[site.scenario.hardware().premises().zones()];
    heldAlsoIn = new int[heldOnlyIn.length];
    chunks = (int) Math.ceilDiv(site.scenario.job().readBytes(), LENGTH);
    random = site.timeline.random().split();
    present = evening.presentAt(startMillis);
    BitSet later = evening.presentAt(startMillis + Evening.HORIZON_MILLIS);
    Map<Kind, List<NightPc>> kinds = new HashMap<>();
    for (int number = 0; number < site.pcs.size(); number++) {
      NightPc pc = site.pcs.get(number);
      int zone = site.scenario.hardware().premises().zoneOf(pc.floor);
      var kind = new Kind(zone, pc.stores, present.get(number), later.get(number));
      alike.add(kinds.computeIfAbsent(kind, _ -> new ArrayList<>()));
      alike.getLast().add(pc);
      unwritten.add(new LongArrayList());
    }
  }

  void load(NightSeat seat) {
    age = Duration.ofDays(Math.ceilDiv(chunks, CHUNKS_PER_FILE) + 1L);
    site.pcs.forEach(pc -> seat.load(StoreRecord.newBuilder().setJoined(pc.info), age));
    long all = Math.ceilDiv(site.scenario.dataBytes(), LENGTH);
    for (int first = 0; first < chunks; first += CHUNKS_PER_FILE) {
      put(seat, FOLDER + "/" + first, Math.min(CHUNKS_PER_FILE, chunks - first), true);
      age = age.minusDays(1);
    }
    for (long first = chunks; first < all; first += CHUNKS_PER_FILE) {
      put(seat, "/older/" + first, (int) Math.min(CHUNKS_PER_FILE, all - first), false);
    }
  }

  /**
   * Adds a day's claims, and the state that a run over the history left, as a day has spread it.
   */
  void loadNextDay(NightSeat seat, KeptState state) {
    age = Duration.ZERO;
    put(seat, TODAY, Math.ceilDiv(chunks, DAYS), false);
    KeptState.Builder stored = state.toBuilder();
    List<ObjectRef.Builder> runs = StateFile.runs(stored);
    List<List<NightPc>> holders = new ArrayList<>();
    for (var range : state.getBase().getRangesList()) {
      // The PC that folded a range kept a copy of each of its runs.
      List<NightPc> first = drawHolders();
      Stream.iterate(first, _ -> withHolder(first.getFirst(), drawHolders()))
          .limit(range.getRunsCount())
          .forEach(holders::add);
    }
    Stream.generate(this::drawHolders)
        .limit((long) runs.size() - holders.size())
        .forEach(holders::add);
    long[] sizes = runs.stream().mapToLong(ObjectRef.Builder::getSize).toArray();
    int lease = put(seat, StateFile.PATH, sizes, holders::get, false);
    IntStream.range(0, runs.size())
        .forEach(run -> runs.get(run).setId(ObjectIds.first(lease) + run));
    seat.restore(StateFile.write(seat.snapshot(), stored.build()));
  }

  /** Puts all that was loaded on the disks, with the tags that it has had for long. */
  void fillDisks(NightSeat seat) {
    Long2LongMap digests = seat.tagDigests();
    site.pcs.parallelStream()
        .forEach(pc -> fill(pc.disk, unwritten.set(pc.number, LongList.of()), digests));
  }

  private static void fill(ObjectDisk disk, LongList idsAndSizes, Long2LongMap digests) {
    // In a loop of its own, so that the cache misses overlap.
    long[] tags = new long[idsAndSizes.size() / 2];
    Arrays.setAll(tags, i -> digests.get(idsAndSizes.getLong(2 * i)));
    disk.expect(tags.length, (int) Arrays.stream(tags).filter(tag -> tag != 0).count());
    for (int i = 0; i < tags.length; i++) {
      long object = idsAndSizes.getLong(2 * i);
      disk.add(object, idsAndSizes.getLong(2 * i + 1));
      if (tags[i] != 0) {
        disk.tags.putDigest(object, tags[i]);
      }
    }
  }

  private void write(NightPc holder, long object, long size) {
    unwritten.get(holder.number).add(object);
    unwritten.get(holder.number).add(size);
  }

  private void put(NightSeat seat, String path, int count, boolean read) {
    put(
        seat,
        path,
        LongStream.generate(() -> SIZE).limit(count).toArray(),
        _ -> drawHolders(),
        read);
  }

  /** Stores objects of these sizes, and returns their lease. */
  private int put(
      NightSeat seat,
      String path,
      long[] sizes,
      IntFunction<List<NightPc>> holdersOf,
      boolean read) {
    int count = sizes.length;
    var begin = BeginPut.newBuilder().setPath(path).setKey(KEY);
    int lease =
        seat.load(StoreRecord.newBuilder().setBeginPut(begin), age).getPutBegun().getLease();
    var add = AddChunks.newBuilder().setLease(lease);
    for (int i = 0; i < count; i++) {
      long id = ObjectIds.first(lease) + i;
      PutChunk.Builder put = add.addChunksBuilder();
      Chunk.Builder chunk = put.getChunkBuilder().setOffset((long) i * LENGTH).setLength(LENGTH);
      chunk.setLine(1 + i).getObjectBuilder().setId(id).setSize(sizes[i]);
      List<NightPc> holders = holdersOf.apply(i);
      for (NightPc holder : holders) {
        write(holder, id, sizes[i]);
        put.addCopies(holder.copy);
      }
      if (read) {
        countReach(id, holders);
      }
    }
    seat.load(StoreRecord.newBuilder().setAddChunks(add), age);
    var file = PutFile.newBuilder().setSize((long) count * LENGTH);
    seat.load(
        StoreRecord.newBuilder()
            .setCommitPut(CommitPut.newBuilder().setLease(lease).addFiles(file)),
        age);
    while (seat.holdings().deferred.pending()) {
      seat.load(StoreRecord.newBuilder().setTimePassed(TimePassed.getDefaultInstance()), age);
    }
    // A large put is planned in batches, and each plan's parity is under the next lease.
    for (int next = lease + 1; seat.holdings().groups.anyUnplanned(); next++) {
      loadParity(seat, next, sizes);
    }
    return lease;
  }

  private void loadParity(NightSeat seat, int lease, long[] sizes) {
    StoreRecord.Builder plan = seat.nextParityPlan();
    seat.load(plan, age);
    long firstParity = ParityGroups.startOfParity(lease, plan.getParityPlan().getGroupsList());
    int parity =
        plan.getParityPlan().getGroupsList().stream().mapToInt(GroupFact::getParityCount).sum();
    for (int i = 0; i < parity; i++) {
      long id = firstParity + i;
      NightPc holder = any(desktops);
      write(holder, id, ObjectWriter.paritySize(sizes[i % sizes.length]));
      var built = CopiesChanged.newBuilder().setHolder(holder.copy).addGained(id);
      seat.load(StoreRecord.newBuilder().setCopies(built), age);
    }
  }

  private List<NightPc> drawHolders() {
    List<NightPc> holders = new ArrayList<>();
    for (int model : any(evening.holders())) {
      for (int draw = 0, before = holders.size();
          draw < DRAWS && holders.size() == before;
          draw++) {
        NightPc pc = any(alike.get(model));
        if (!holders.contains(pc)) {
          holders.add(pc);
        }
      }
    }
    while (holders.size() < Replication.COPIES) {
      NightPc extra = any(desktops);
      if (!holders.contains(extra)) {
        holders.add(extra);
      }
    }
    return holders;
  }

  /** In place of one on the same floor, if there is one. */
  private static List<NightPc> withHolder(NightPc holder, List<NightPc> holders) {
    if (!holders.contains(holder)) {
      NightPc replaced =
          holders.stream()
              .filter(pc -> pc.floor == holder.floor)
              .findFirst()
              .orElse(holders.getFirst());
      holders.set(holders.indexOf(replaced), holder);
    }
    return holders;
  }

  private void countReach(long chunk, List<NightPc> holders) {
    var zones = new BitSet();
    for (NightPc holder : holders) {
      if (present.get(holder.number)) {
        zones.set(site.scenario.hardware().premises().zoneOf(holder.floor));
      }
    }
    if (zones.isEmpty()) {
      orphans++;
      site.orphans.add(chunk);
    }
    int[] counts = zones.cardinality() == 1 ? heldOnlyIn : heldAlsoIn;
    zones.stream().forEach(zone -> counts[zone]++);
  }

  private <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
