package org.deskfarm.core.jobs;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.stream.Stream;
import org.deskfarm.format.text.Splits;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.RecordKind;
import org.deskfarm.format.wire.Split;

/**
 * A job's frozen input, cut into numbered splits that share no record and miss none. A job without
 * input has one empty split for each generator task.
 */
final class JobInput {
  private final List<NamedFile> files;
  private final RecordKind records;
  private final long sliceBytes;
  private final int generators;
  private final IntList file = new IntArrayList();
  private final IntList chunk = new IntArrayList();
  private final IntList slice = new IntArrayList();

  /** A chunk is cut into slices of about {@code sliceBytes}. */
  JobInput(List<NamedFile> files, RecordKind records, long sliceBytes, int generators) {
    this.files = files;
    this.records = records;
    this.sliceBytes = sliceBytes;
    this.generators = generators;
    for (int f = 0; f < files.size(); f++) {
      Manifest manifest = files.get(f).getManifest();
      for (int c = 0; c < manifest.getChunksCount(); c++) {
        if (!Splits.chunksOf(manifest, c, records).isEmpty()) {
          for (int s = 0; s < slices(manifest, c); s++) {
            file.add(f);
            chunk.add(c);
            slice.add(s);
          }
        }
      }
    }
  }

  List<NamedFile> files() {
    return files;
  }

  long sliceBytes() {
    return sliceBytes;
  }

  int generators() {
    return generators;
  }

  int count() {
    return generators + file.size();
  }

  String path(int split) {
    return generators > 0 ? "" : files.get(file.getInt(split)).getPath();
  }

  long bytes(int split) {
    if (generators > 0) {
      return 0;
    }
    Manifest manifest = manifest(split);
    int index = chunk.getInt(split);
    return manifest.getIndivisible()
        ? manifest.getSize()
        : manifest.getChunks(index).getLength() / slices(manifest, index);
  }

  /** Every chunk that a map of this split reads, its own first. */
  List<Chunk> chunks(int split) {
    if (generators > 0) {
      return List.of();
    }
    List<Chunk> own = Splits.chunksOf(manifest(split), chunk.getInt(split), records);
    Chunk head = Splits.headOf(manifest(split), chunk.getInt(split), records);
    return head == null ? own : Stream.concat(own.stream(), Stream.of(head)).toList();
  }

  Split describe(int split) {
    Manifest manifest = manifest(split);
    return Splits.of(files.get(file.getInt(split)), chunk.getInt(split), records)
        .setSlice(slice.getInt(split))
        .setSlices(slices(manifest, chunk.getInt(split)))
        .build();
  }

  private Manifest manifest(int split) {
    return files.get(file.getInt(split)).getManifest();
  }

  private int slices(Manifest manifest, int index) {
    double parts = (double) manifest.getChunks(index).getLength() / sliceBytes;
    return manifest.getIndivisible() ? 1 : (int) Math.max(1, Math.round(parts));
  }
}
