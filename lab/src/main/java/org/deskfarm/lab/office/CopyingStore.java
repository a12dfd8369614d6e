package org.deskfarm.lab.office;

import static org.deskfarm.format.wire.Refusal.Reason.UNAVAILABLE;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.deskfarm.core.env.Refused;
import org.deskfarm.format.wire.ObjectRef;
import org.jspecify.annotations.Nullable;

/**
 * A store that keeps three copies by copying alone, as HDFS or Carbonite would. It has none of the
 * product's code, nor theirs. It is treated kindly: it copies the rarest chunks first, within a
 * floor, with half of the network.
 */
final class CopyingStore implements ModelledStore {
  private static final int COPIES = 3;
  private static final long HDFS_PATIENCE_MILLIS = 630_000;
  private static final long ROUND_MILLIS = 30_000;
  private static final int DRAWS_FOR_A_TARGET = 200;

  private static final class Chunk {
    final long size;
    final List<Disk> holders = new ArrayList<>();
    int arriving;
    boolean deleted;

    Chunk(long size) {
      this.size = size;
    }

    List<StoragePc> present() {
      return holders.stream().map(disk -> disk.desk).filter(StoragePc::present).toList();
    }

    long counted() {
      return arriving + holders.stream().filter(disk -> disk.counts).count();
    }
  }

  private static final class Disk {
    final StoragePc desk;
    final Set<Chunk> chunks = new LinkedHashSet<>();
    long id;
    long usedBytes;
    long seenAt;
    boolean counts = true;

    Disk(StoragePc desk) {
      this.desk = desk;
    }

    void add(Chunk chunk) {
      if (chunks.add(chunk)) {
        chunk.holders.add(this);
        usedBytes += chunk.size;
      }
    }

    void remove(Chunk chunk) {
      chunks.remove(chunk);
      chunk.holders.remove(this);
      usedBytes -= chunk.size;
    }
  }

  private final StorageOffice office;
  private final Scenario scenario;
  private final boolean likeHdfs;
  private final List<Disk> disks;
  private final List<ObjectRef> claims = new ArrayList<>();
  private final List<Chunk> claimChunks = new ArrayList<>();
  private final Set<Chunk> suspects = new LinkedHashSet<>();
  private List<Chunk> output = List.of();

  CopyingStore(StorageOffice office, Scenario scenario) {
    this.office = office;
    this.scenario = scenario;
    likeHdfs = scenario.policy() == Scenario.Policy.HDFS;
    disks = office.desks.stream().map(Disk::new).toList();
    office.timeline.after(ROUND_MILLIS, this::round);
  }

  @Override
  public List<ObjectRef> claims() {
    return claims;
  }

  @Override
  public void put(String path, long storedBytes) {
    for (Chunk chunk : write(storedBytes)) {
      claims.add(ObjectRef.newBuilder().setId(claims.size()).setSize(chunk.size).build());
      claimChunks.add(chunk);
    }
  }

  @Override
  public void publish(long storedBytes, boolean byBand) {
    List<Chunk> written = write(storedBytes);
    output.forEach(CopyingStore::delete);
    output = written;
  }

  @Override
  public double readableOutput() {
    return readable(output);
  }

  @Override
  public double readableClaims() {
    return readable(claimChunks);
  }

  private static double readable(List<Chunk> chunks) {
    return chunks.stream().mapToInt(chunk -> chunk.present().isEmpty() ? 0 : 1).average().orElse(1);
  }

  @Override
  public void reading(List<ObjectRef> chunks, boolean begun) {}

  @Override
  public List<StoragePc> presentHolders(ObjectRef chunk) {
    return claimChunks.get((int) chunk.getId()).present();
  }

  @Override
  public boolean rebuildsOn(int zone, ObjectRef chunk) {
    return false;
  }

  @Override
  public List<StoragePc> rebuild(ObjectRef chunk, StoragePc reader) {
    return List.of();
  }

  @Override
  public long usedBytes(StoragePc desk) {
    return disks.get(desk.number).usedBytes;
  }

  @Override
  public long dataBytes() {
    return claims.stream().mapToLong(ObjectRef::getSize).sum()
        + output.stream().mapToLong(chunk -> chunk.size).sum();
  }

  @Override
  public long lost() {
    return claimChunks.stream().filter(chunk -> chunk.holders.isEmpty()).count();
  }

  private List<Chunk> write(long storedBytes) {
    var written = new ArrayList<Chunk>();
    for (int left = scenario.chunksIn(storedBytes); left > 0; left--) {
      var chunk = new Chunk(scenario.chunkBytesIn(storedBytes));
      written.add(chunk);
      for (int copy = 0; copy < COPIES; copy++) {
        Disk target = target(chunk, (left + copy) % 2);
        if (target == null) {
          written.forEach(CopyingStore::delete);
          throw new Refused(UNAVAILABLE, "the PCs that are present have no room for three copies");
        }
        target.add(chunk);
      }
    }
    return written;
  }

  private static void delete(Chunk chunk) {
    chunk.deleted = true;
    List.copyOf(chunk.holders).forEach(disk -> disk.remove(chunk));
  }

  private void round() {
    disks.forEach(this::watch);
    suspects.removeIf(chunk -> chunk.deleted || trimmed(chunk));
    double budget =
        scenario.hardware().networkBytesPerSecond(office.present) / 2 * ROUND_MILLIS / 1_000;
    var rarestFirst = new ArrayList<>(suspects);
    rarestFirst.sort(Comparator.comparingLong(Chunk::counted));
    for (int i = 0; i < rarestFirst.size() && budget > 0; i++) {
      budget -= (double) copy(rarestFirst.get(i));
    }
    office.timeline.after(ROUND_MILLIS, this::round);
  }

  private void watch(Disk disk) {
    long now = office.timeline.millis();
    if (disk.id != disk.desk.copy().getDisk()) {
      disk.id = disk.desk.copy().getDisk();
      suspects.addAll(disk.chunks);
      List.copyOf(disk.chunks).forEach(disk::remove);
    }
    disk.seenAt = disk.desk.present() ? now : disk.seenAt;
    boolean counts = now - disk.seenAt <= (likeHdfs ? HDFS_PATIENCE_MILLIS : 0);
    if (counts != disk.counts) {
      disk.counts = counts;
      suspects.addAll(disk.chunks);
    }
  }

  /** Gives up a surplus, if the policy does, and returns whether the chunk has enough copies. */
  private boolean trimmed(Chunk chunk) {
    while (likeHdfs && chunk.present().size() > COPIES) {
      chunk.holders.stream()
          .filter(disk -> disk.desk.present())
          .max(Comparator.comparingLong(disk -> disk.usedBytes))
          .ifPresent(fullest -> fullest.remove(chunk));
    }
    return chunk.counted() >= COPIES;
  }

  /** Returns the bytes that it has begun to move. */
  private long copy(Chunk chunk) {
    List<StoragePc> sources = chunk.present();
    if (sources.isEmpty()) {
      return 0;
    }
    StoragePc source = sources.get(office.timeline.random().nextInt(sources.size()));
    Disk target = target(chunk, source.floor);
    if (target == null) {
      return 0;
    }
    chunk.arriving++;
    office.count(false, chunk.size);
    office.timeline.after(
        office.cabling.carry(List.of(source), target.desk, chunk.size, true),
        () -> {
          chunk.arriving--;
          suspects.add(chunk);
          if (takes(target, chunk) && !chunk.deleted) {
            target.add(chunk);
          }
        });
    return chunk.size;
  }

  private boolean takes(Disk disk, Chunk chunk) {
    return disk.desk.present()
        && disk.usedBytes + chunk.size <= scenario.hardware().diskBytes()
        && !disk.chunks.contains(chunk);
  }

  /** A random PC that has room: on this floor, if one is soon found there. */
  private @Nullable Disk target(Chunk chunk, int floor) {
    for (int draw = 0; draw < DRAWS_FOR_A_TARGET; draw++) {
      Disk disk = disks.get(office.anyDesk().number);
      if (takes(disk, chunk) && (disk.desk.floor == floor || draw > DRAWS_FOR_A_TARGET / 2)) {
        return disk;
      }
    }
    return null;
  }
}
