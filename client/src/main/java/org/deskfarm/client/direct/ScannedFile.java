package org.deskfarm.client.direct;

import java.util.BitSet;
import java.util.List;
import org.deskfarm.format.text.Splits;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.RecordKind;
import org.deskfarm.format.wire.Split;

/**
 * A file that a query reads.
 *
 * @param file with all its chunks, and with no other text than the one that is read
 * @param skipped those of them that no task needs
 */
public record ScannedFile(NamedFile file, BitSet skipped) {
  /** Of a file as the leader lists it, where a compressed one's text has only its chunks. */
  public static ScannedFile of(NamedFile listed, BitSet skipped) {
    Manifest own = listed.getManifest();
    Manifest.Builder read = own.toBuilder().clearColumns().clearUnpacked();
    if (own.hasUnpacked()) {
      read.clearIndivisible()
          .clearTailOffset()
          .setSize(own.getUnpacked().getSize())
          .clearChunks()
          .addAllChunks(own.getUnpacked().getChunksList());
    }
    return new ScannedFile(listed.toBuilder().setManifest(read).build(), skipped);
  }

  List<Split> splits() {
    var read = new BitSet();
    read.set(0, file.getManifest().getChunksCount());
    if (!file.getManifest().getIndivisible()) {
      read.andNot(skipped);
    }
    return read.stream()
        .mapToObj(chunk -> Splits.of(file, chunk, RecordKind.CSV_ROWS).build())
        .filter(split -> split.getChunksCount() > 0)
        .toList();
  }

  long skippedBytes() {
    return skipped.stream()
        .mapToLong(chunk -> file.getManifest().getChunks(chunk).getLength())
        .sum();
  }
}
