package org.deskfarm.lab.sim.trial;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.deskfarm.core.store.state.PackedManifest;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.CommitPut;
import org.deskfarm.format.wire.LogRecord;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.Refusal;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.StampedFile;
import org.deskfarm.format.wire.StoreRecord;
import org.deskfarm.format.wire.StoreRequest;

/** Follows the merges into one folder, and the quota of the user who makes them. */
final class MergeModel {
  static final String FOLDER = "/synced";

  /** {@code loosestQuota} is the largest that has been in force since it began. */
  private record Merge(List<Chunk> chunks, long loosestQuota) {}

  private final Office office;
  private final Map<Integer, Merge> open = new TreeMap<>();

  /** Each file has one chunk. */
  private final NavigableMap<String, Chunk> files = new TreeMap<>();

  /** By the length of the log, how far its user was below the quota from then on. */
  private final NavigableMap<Integer, Long> room = new TreeMap<>(Map.of(0, Long.MAX_VALUE));

  private long trashBytes;

  /** Job code is its user's only other put. */
  private long codeBytes;

  private long quota = Long.MAX_VALUE;

  MergeModel(Office office) {
    this.office = office;
  }

  /** Of its files and its trash. */
  long bytes() {
    return trashBytes + files.values().stream().mapToLong(Chunk::getLength).sum();
  }

  List<Long> chunks() {
    return Books.objects(files.values().stream());
  }

  void follow(LogRecord logged, Reply reply) {
    StoreRecord record = logged.getStore();
    if (reply.hasRefusal()) {
      return;
    } else if (logged.getAccess().hasSetQuota()) {
      quota = logged.getAccess().getSetQuota().getBytes();
      open.replaceAll((_, merge) -> new Merge(merge.chunks, Math.max(merge.loosestQuota, quota)));
    } else if (record.getBeginPut().getMerge()) {
      open.put(reply.getStore().getPutBegun().getLease(), new Merge(new ArrayList<>(), quota));
    } else if (open.containsKey(record.getAddChunks().getLease())) {
      Merge merge = open.get(record.getAddChunks().getLease());
      record.getAddChunks().getChunksList().forEach(chunk -> merge.chunks.add(chunk.getChunk()));
    } else if (record.hasAddChunks()) {
      record
          .getAddChunks()
          .getChunksList()
          .forEach(chunk -> codeBytes += chunk.getChunk().getLength());
    } else if (record.hasAbortPut()) {
      open.remove(record.getAbortPut().getLease());
    } else if (open.containsKey(record.getCommitPut().getLease())) {
      commit(requireNonNull(open.remove(record.getCommitPut().getLease())), record.getCommitPut());
    } else if (record.hasEmptyTrash()) {
      trashBytes = 0;
    } else {
      return;
    }
    long unfinished =
        open.values().stream()
            .flatMap(merge -> merge.chunks.stream())
            .mapToLong(Chunk::getLength)
            .sum();
    room.put(office.history.length(), quota - bytes() - codeBytes - unfinished);
  }

  /**
   * A step of a merge was refused, which must have been right at some moment since it was asked.
   * The client tells of it, since the log has a refusal without its names and chunks.
   */
  void requireDeserved(StoreRequest step, int askedAt, Refusal refusal) {
    Merge merge =
        open.get(
            step.hasAddChunks() ? step.getAddChunks().getLease() : step.getCommitPut().getLease());
    long more =
        step.getAddChunks().getChunksList().stream()
            .mapToLong(each -> each.getChunk().getLength())
            .sum();
    boolean deserved =
        switch (refusal.getReason()) {
          case FORBIDDEN -> Collections.min(room.tailMap(room.floorKey(askedAt)).values()) < more;
          case NOT_FOUND -> merge == null;
          // Its holders have left. When the leader may believe that is not modelled.
          case UNAVAILABLE -> true;
          default -> !keepsWhatIsThere(step.getCommitPut());
        };
    office.trace.require(deserved, "a merge was refused for nothing:", refusal);
  }

  private void commit(Merge merge, CommitPut commit) {
    office.trace.require(keepsWhatIsThere(commit), "a merge left a part of a day:", commit);
    commit.getRemovedList().stream().filter(this::isThere).forEach(file -> discard(file.getName()));
    for (int number = 0; number < commit.getFilesCount(); number++) {
      if (!commit.getFiles(number).getLeftOut()) {
        discard(commit.getFiles(number).getName());
        files.put(commit.getFiles(number).getName(), merge.chunks.get(number));
      }
    }
    office.trace.require(
        merge.chunks.isEmpty() || bytes() <= merge.loosestQuota,
        "a merge passed the quota, with bytes:",
        bytes());
    List<Long> stored =
        office.history.books().files.getOrDefault(FOLDER, List.of()).stream()
            .flatMap(List::stream)
            .toList();
    office.trace.require(stored.equals(chunks()), "a merge left", stored, "and not", chunks());
  }

  private void discard(String name) {
    trashBytes +=
        Objects.requireNonNullElse(files.remove(name), Chunk.getDefaultInstance()).getLength();
  }

  private boolean keepsWhatIsThere(CommitPut commit) {
    return commit.getKeptList().stream().allMatch(this::isThere);
  }

  private boolean isThere(StampedFile file) {
    Chunk chunk = files.get(file.getName());
    return chunk != null
        && PackedManifest.startOf(Manifest.newBuilder().addChunks(chunk).build())
            == file.getStart();
  }
}
