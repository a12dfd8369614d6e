package org.deskfarm.core.store.state;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.deskfarm.format.declared.DeadLines;
import org.deskfarm.format.declared.TableNames;
import org.deskfarm.format.object.ChunkKeys;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.DeadRows;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.PartVectors;
import org.deskfarm.format.wire.TableFile;
import org.jspecify.annotations.Nullable;

/** Finds the vector of each table's part among some files, which have those vectors too. */
public final class DeadRowIndex {
  /** A file of vectors. Its chunk has its own key, which opens nothing else. */
  private record Holder(Chunk chunk, PartVectors vectors, ByteString fileKey) {}

  private final List<Holder> holders = new ArrayList<>();

  /** By a table's path, and then by a part's number: its holder, and its place there. */
  private final Map<String, Int2LongMap> places = new HashMap<>();

  DeadRowIndex(FileList files) {
    for (int run = 0; run < files.runs(); run++) {
      for (int file = files.start(run);
          file < files.start(run + 1)
              && files.manifest(file).inTable() == TableFile.KindCase.VECTORS;
          file++) {
        add(Paths.parent(files.folder(run)), files.manifest(file));
      }
    }
  }

  private void add(String table, PackedManifest file) {
    Manifest.Builder head = file.head().addChunks(file.chunk(0));
    ByteString key = head.getKey();
    Chunk keyed = ChunkKeys.handOut(head).getChunks(0);
    PartVectors vectors = head.getTable().getVectors();
    Int2LongMap ofTable = places.computeIfAbsent(table, _ -> new Int2LongOpenHashMap());
    for (int place = 0; place < vectors.getPartsCount(); place++) {
      // A later vector has all the lines of an earlier one.
      long other = ofTable.getOrDefault(vectors.getParts(place), -1);
      if (other < 0
          || holders.get((int) (other >> Integer.SIZE)).vectors.getDead((int) other)
              < vectors.getDead(place)) {
        ofTable.put(vectors.getParts(place), (long) holders.size() << Integer.SIZE | place);
      }
    }
    holders.add(
        new Holder(
            Chunk.newBuilder().setObject(keyed.getObject()).setKey(keyed.getKey()).build(),
            vectors,
            key));
  }

  public boolean isEmpty() {
    return holders.isEmpty();
  }

  /** Null unless it is a part with dead rows. */
  public @Nullable DeadRows of(String folder, String name, PackedManifest file) {
    long found = find(folder, name, file);
    if (found < 0) {
      return null;
    }
    Holder holder = holders.get((int) (found >> Integer.SIZE));
    int place = (int) found;
    return DeadRows.newBuilder()
        .setVector(holder.chunk.toBuilder().setOnlySection(DeadLines.FIRST_SECTION + place))
        .setCount(holder.vectors.getDead(place))
        .setDigest(holder.vectors.getDigests(place))
        .build();
  }

  /** The object that has its vector, or 0. Much quicker than {@link #of}. */
  long objectOf(String folder, String name, PackedManifest file) {
    long found = find(folder, name, file);
    return found < 0 ? 0 : holders.get((int) (found >> Integer.SIZE)).chunk.getObject().getId();
  }

  /** For the leader alone. Null unless the object holds vectors. */
  public @Nullable ByteString fileKey(long object) {
    return holders.stream()
        .filter(holder -> holder.chunk.getObject().getId() == object)
        .map(Holder::fileKey)
        .findAny()
        .orElse(null);
  }

  /** The {@link PackedManifest#head} as a reader is given it. It counts only the rows that live. */
  public Manifest.Builder headOf(String path, PackedManifest file) {
    Manifest.Builder head = file.head();
    DeadRows dead = isEmpty() ? null : of(Paths.parent(path), Paths.name(path), file);
    if (dead != null) {
      head.setDeadRows(dead)
          .getSummaryBuilder()
          .setRows(head.getSummary().getRows() - dead.getCount());
    }
    return head;
  }

  private long find(String folder, String name, PackedManifest file) {
    Int2LongMap ofTable = file.inTable() == TableFile.KindCase.PART ? places.get(folder) : null;
    return ofTable == null ? -1 : ofTable.getOrDefault(TableNames.numberOfPart(name), -1);
  }
}
