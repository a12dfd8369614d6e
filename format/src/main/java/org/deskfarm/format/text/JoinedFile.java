package org.deskfarm.format.text;

import java.util.List;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.TaskOutput;

/** Makes one file of several tasks' outputs, without touching their bytes. */
public final class JoinedFile {
  private JoinedFile() {}

  /** The file's manifest, less its key. */
  public static Manifest.Builder of(List<TaskOutput> outputs) {
    List<TaskOutput> written = outputs.stream().filter(out -> out.getChunksCount() > 0).toList();
    Manifest.Builder file = Manifest.newBuilder().setJoined(written.size() > 1);
    long linesBefore = 0;
    boolean midLine = false;
    for (TaskOutput output : written) {
      // The chunks after such a seam are wrong about where records start.
      file.setIndivisible(file.getIndivisible() || midLine);
      for (Chunk chunk : output.getChunksList()) {
        file.addChunks(
            chunk.toBuilder().setOffset(file.getSize()).setLine(linesBefore + chunk.getLine()));
        file.setSize(file.getSize() + chunk.getLength());
      }
      linesBefore += output.getWholeLines();
      midLine = output.getWholeLines() == 0;
    }
    return file;
  }
}
