package org.deskfarm.format.schema;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.deskfarm.format.CorruptionException;
import org.deskfarm.format.object.ByteSource;
import org.deskfarm.format.object.ObjectBuffer;
import org.deskfarm.format.object.ObjectWriter;
import org.deskfarm.format.object.SectionReader;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.ChunkIndex;
import org.deskfarm.format.wire.ObjectRef;

/**
 * A {@link ChunkIndex} as the further sections of a chunk's object: first the message, and then the
 * zones' filters, cut across so that each key needs one section.
 *
 * @param filters one for each zone, or none
 */
public record IndexSections(ChunkIndex index, List<byte[]> filters) {
  /** It follows the judge's, whose readings of values an index holds. */
  public static final int VERSION = Judgements.VERSION + 1;

  public static final int FIRST = 2;

  /** A disk reads so much in the time of a seek, and more. */
  private static final int SECTION_BYTES = 8 << 10;

  /** Adds them to a chunk that is sealed in a buffer, and returns its new entry. */
  public Chunk appendTo(Chunk chunk, byte[] key, ObjectBuffer sealed) throws IOException {
    List<byte[]> sections = sections();
    var writer = ObjectWriter.extending(chunk.getObject(), key, sealed);
    for (byte[] section : sections) {
      writer.write(section, 0, section.length);
      writer.endSection();
      writer.compress(false);
    }
    ObjectRef object = writer.finish();
    for (int at = 0; at < sections.size(); at++) {
      var back =
          SectionReader.ofObject(
              object.getId(), key, FIRST + at, ByteSource.of(sealed.bytes()), object.getSize());
      if (!Arrays.equals(back.readAll(), sections.get(at))) {
        throw new CorruptionException("an index");
      }
    }
    return chunk.toBuilder().setObject(object).setIndexSections(sections.size()).build();
  }

  /** The section of a chunk's object in which to look for a key. */
  public static int sectionOf(long hash, Chunk carrier) {
    return FIRST + 1 + BloomFilters.part(hash) / partsPerSection(carrier);
  }

  /** Given that section, whether a zone may have the key. */
  public static boolean mayHold(
      long hash, Chunk carrier, ChunkIndex index, int zone, byte[] section) {
    int parts = partsPerSection(carrier);
    int start = 0;
    for (int earlier = 0; earlier < zone; earlier++) {
      start += parts * index.getZones(earlier).getPartBytes();
    }
    int partBytes = index.getZones(zone).getPartBytes();
    return BloomFilters.mayHold(
        hash, section, start + BloomFilters.part(hash) % parts * partBytes, partBytes);
  }

  private static int partsPerSection(Chunk carrier) {
    return BloomFilters.PARTS / (carrier.getIndexSections() - 1);
  }

  private List<byte[]> sections() {
    List<byte[]> sections = new ArrayList<>(List.of(index.toByteArray()));
    int bytes = filters.stream().mapToInt(filter -> filter.length).sum();
    int count =
        bytes == 0
            ? 0
            : Integer.highestOneBit(Math.clamp(bytes / SECTION_BYTES, 1, BloomFilters.PARTS));
    for (int section = 0; section < count; section++) {
      var across = ByteBuffer.allocate(bytes / count);
      for (byte[] filter : filters) {
        across.put(filter, section * (filter.length / count), filter.length / count);
      }
      sections.add(across.array());
    }
    return sections;
  }
}
