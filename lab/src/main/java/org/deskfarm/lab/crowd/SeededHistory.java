package org.deskfarm.lab.crowd;

import static org.deskfarm.format.text.ChunkCutter.DEFAULT_CHUNK_SIZE;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.deskfarm.core.coordinator.Coordinator;
import org.deskfarm.core.store.repair.ParityPlanner;
import org.deskfarm.core.store.state.Catalogue;
import org.deskfarm.core.store.state.ParityGroup;
import org.deskfarm.core.store.state.PeerRecord;
import org.deskfarm.core.store.tags.TagDigests;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.Replication;
import org.deskfarm.format.wire.AddChunks;
import org.deskfarm.format.wire.BeginPut;
import org.deskfarm.format.wire.CatalogueCopy;
import org.deskfarm.format.wire.CommitPut;
import org.deskfarm.format.wire.CopiesChanged;
import org.deskfarm.format.wire.Copy;
import org.deskfarm.format.wire.PeerInfo;
import org.deskfarm.format.wire.PutChunk;
import org.deskfarm.format.wire.PutFile;
import org.deskfarm.format.wire.StoreRecord;
import org.deskfarm.format.wire.StoreReply;
import org.deskfarm.lab.pc.ObjectDisk;
import org.deskfarm.net.EventLoop;

/**
 * A stored history, made up in a minute where its puts would take hours. Every chunk has its copies
 * in turn in each zone, its parity and its tags.
 */
public final class SeededHistory {
  static final String SMALL_INPUT = "/small";
  private static final int SMALL_CHUNKS = 9;
  private static final String FOLDER = "history";
  private static final String SNAPSHOT = "snapshot";
  private static final int CHUNKS_PER_FILE = 2_304;
  private static final int LINES_PER_CHUNK = 200_000;

  /** Chunks differ a little, as real ones do, since that costs the catalogue memory. */
  private static final int SPREAD = 100;

  private final Coordinator coordinator = new Coordinator(new EventLoop());
  private final Catalogue catalogue = coordinator.catalogue();
  private final RandomGenerator random = new SplittableRandom(1);
  private final List<IntList> desktopsByZone;

  private SeededHistory(Path run, Workplace workplace, int peers, long chunks) {
    desktopsByZone = Stream.<IntList>generate(IntArrayList::new).limit(workplace.zones()).toList();
    for (int number = 0; number < peers; number++) {
      PeerInfo info = workplace.describe(run, number);
      apply(StoreRecord.newBuilder().setJoined(info));
      if (!info.getStoresNothing()) {
        desktopsByZone.get(workplace.zone(number)).add(number);
      }
    }
    // The folder that the operator renames.
    apply(
        StoreRecord.newBuilder()
            .setCommitPut(CommitPut.newBuilder().setLease(begin("/0")).addEmptyFolders("")));
    if (chunks > 0) {
      protect(put(SMALL_INPUT, SMALL_CHUNKS), SMALL_CHUNKS);
    }
    for (long done = 0; done < chunks; done += CHUNKS_PER_FILE) {
      int count = (int) Math.min(CHUNKS_PER_FILE, chunks - done);
      protect(put("/claims/" + done / CHUNKS_PER_FILE, count), count);
    }
  }

  /**
   * Takes the folder of the run that is to begin with it, the workplace, and how many stand-ins and
   * chunks.
   */
  public static void main(String[] arguments) throws IOException {
    Path run = Path.of(arguments[0]);
    var history =
        new SeededHistory(
            run,
            Workplace.valueOf(arguments[1]),
            Integer.parseInt(arguments[2]),
            Long.parseLong(arguments[3]));
    history.writeDisks(run);
    try (var out = Files.newOutputStream(run.resolve(FOLDER, SNAPSHOT))) {
      CatalogueCopy.newBuilder().addAllParts(history.coordinator.snapshot()).build().writeTo(out);
    }
  }

  static List<ByteString> snapshot(Path run) throws IOException {
    try (var in = Files.newInputStream(run.resolve(FOLDER, SNAPSHOT))) {
      return CatalogueCopy.parseFrom(in).getPartsList();
    }
  }

  /** One file for each stand-in, which {@link #fill} reads. */
  private void writeDisks(Path folder) throws IOException {
    Long2LongMap tags = new Long2LongOpenHashMap();
    TagDigests.forEach(catalogue, tags::put);
    Files.createDirectories(folder.resolve(FOLDER));
    for (PeerRecord peer : catalogue.peers.all()) {
      long[] objects = catalogue.objects.objectsOf(peer);
      ByteBuffer disk = ByteBuffer.allocate(3 * Long.BYTES * objects.length);
      for (long object : objects) {
        disk.putLong(object).putLong(catalogue.objects.size(object)).putLong(tags.get(object));
      }
      Files.write(folder.resolve(FOLDER, peer.name()), disk.array());
    }
  }

  static void fill(ObjectDisk disk, String peer, Path folder) throws IOException {
    Path file = folder.resolve(FOLDER, peer);
    if (!Files.exists(file)) {
      return;
    }

    for (ByteBuffer held = ByteBuffer.wrap(Files.readAllBytes(file)); held.hasRemaining(); ) {
      long object = held.getLong();
      disk.add(object, held.getLong());
      long tag = held.getLong();
      if (tag != 0) {
        disk.tags.putDigest(object, tag);
      }
    }
  }

  /** Returns the id of its first chunk. */
  private long put(String path, int chunks) {
    int lease = begin(path);
    var add = AddChunks.newBuilder().setLease(lease);
    long offset = 0;
    long line = 1;
    for (int i = 0; i < chunks; i++) {
      PutChunk.Builder put = add.addChunksBuilder();
      int length = DEFAULT_CHUNK_SIZE - random.nextInt(SPREAD);
      put.getChunkBuilder()
          .setOffset(offset)
          .setLength(length)
          .setLine(line)
          .setChecksum(random.nextInt())
          .getObjectBuilder()
          .setId(ObjectIds.first(lease) + i)
          .setSize(Operator.CHUNK_BYTES - random.nextInt(SPREAD * 1_000));
      Set<Copy> copies = new LinkedHashSet<>();
      while (copies.size() < Replication.COPIES) {
        copies.add(anyCopyIn(i + copies.size()));
      }
      put.addAllCopies(copies);
      offset += length;
      line += LINES_PER_CHUNK + random.nextInt(SPREAD);
    }
    apply(StoreRecord.newBuilder().setAddChunks(add));
    apply(
        StoreRecord.newBuilder()
            .setCommitPut(
                CommitPut.newBuilder()
                    .setLease(lease)
                    .addFiles(PutFile.newBuilder().setSize(offset))));
    return ObjectIds.first(lease);
  }

  private int begin(String path) {
    var begin = BeginPut.newBuilder().setPath(path).setKey(Operator.KEY);
    return apply(StoreRecord.newBuilder().setBeginPut(begin)).getPutBegun().getLease();
  }

  private void protect(long first, int chunks) {
    apply(ParityPlanner.nextPlan(catalogue));
    LongStream.range(first, first + chunks)
        .mapToObj(catalogue.objects::group)
        .filter(Objects::nonNull)
        .distinct()
        .flatMapToLong(ParityGroup::all)
        .forEach(
            id -> {
              while (catalogue.objects.copies(id) < catalogue.holdings.wantedCopies(id)) {
                Copy holder = anyCopyIn(id + catalogue.objects.copies(id));
                apply(
                    StoreRecord.newBuilder()
                        .setCopies(CopiesChanged.newBuilder().setHolder(holder).addGained(id)));
              }
            });
  }

  private Copy anyCopyIn(long turn) {
    IntList desktops = desktopsByZone.get(Math.floorMod(turn, desktopsByZone.size()));
    return StandIn.copyAt(desktops.getInt(random.nextInt(desktops.size())));
  }

  private StoreReply apply(StoreRecord.Builder record) {
    return catalogue.apply(record.build(), Operator.ADMIN, System.currentTimeMillis()).getStore();
  }
}
