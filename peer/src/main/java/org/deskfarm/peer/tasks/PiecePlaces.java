package org.deskfarm.peer.tasks;

import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.zip.CRC32C;
import org.deskfarm.format.wire.Extent;
import org.deskfarm.format.wire.ExtentOrBuilder;

/**
 * Where the gathered pieces of each range lie. There may be a million runs times thousands of
 * ranges, so only a range's latest places are in the heap. The rest are in blocks among its pieces,
 * each of which names and vouches for the one before. Any thread may call, and may wait for the
 * disk.
 */
final class PiecePlaces {
  /** Stores bytes for as long as the section's pieces. */
  interface Blocks {
    Extent append(int section, ByteBuffer block) throws IOException;
  }

  /** A file's number, a position, a length and a checksum. The first block's is all zeros. */
  private static final int LINK_BYTES = 3 * Integer.BYTES + Long.BYTES;

  /** A digest, an object, a file's number, a position and a length. */
  private static final int PLACE_BYTES = 4 * Long.BYTES + Integer.BYTES;

  static final int BLOCK_BYTES = LINK_BYTES + 56 * PLACE_BYTES;

  private final Blocks blocks;

  /** By section, the block that is being filled. Each is its own lock. */
  private final Map<Integer, ByteBuffer> tails = new ConcurrentHashMap<>();

  // Guarded by this. A run that this peer holds is a file of its own.
  private final Map<String, Integer> fileNumbers = new HashMap<>();
  private final List<String> files = new ArrayList<>();

  PiecePlaces(Blocks blocks) {
    this.blocks = blocks;
  }

  void add(ExtentOrBuilder piece) throws IOException {
    int file = number(piece.getFile());
    ByteBuffer tail =
        tails.computeIfAbsent(
            piece.getSection(), _ -> ByteBuffer.allocate(BLOCK_BYTES).position(LINK_BYTES));
    synchronized (tail) {
      if (!tail.hasRemaining()) {
        byte[] bytes = new byte[BLOCK_BYTES];
        tail.get(0, bytes);
        Extent block = blocks.append(piece.getSection(), ByteBuffer.wrap(bytes));
        tail.clear().putInt(number(block.getFile())).putLong(block.getPosition());
        tail.putInt(BLOCK_BYTES).putInt(checksum(bytes));
      }
      tail.putLong(piece.getDigest()).putLong(piece.getObject());
      tail.putInt(file).putLong(piece.getPosition()).putLong(piece.getLength());
    }
  }

  /**
   * The latest piece of each of those runs, in their order. One whose file has gone is left out,
   * and so is one whose place can't be read back.
   */
  List<Extent> find(int section, long[] digests) {
    Map<Long, Extent> latest = new HashMap<>();
    ByteBuffer tail = tails.get(section);
    if (tail != null) {
      byte[] bytes = new byte[BLOCK_BYTES];
      int filled;
      synchronized (tail) {
        tail.get(0, bytes);
        filled = tail.position();
      }
      readBack(section, bytes, filled, latest);
    }
    Map<String, Boolean> exists = new HashMap<>();
    List<Extent> pieces = new ArrayList<>(digests.length);
    for (long digest : digests) {
      Extent piece = latest.get(digest);
      if (piece != null
          && exists.computeIfAbsent(piece.getFile(), file -> new File(file).exists())) {
        pieces.add(piece);
      }
    }
    return pieces;
  }

  /** Nothing may be being added to the other sections. */
  void retain(Set<Integer> sections) {
    tails.keySet().retainAll(sections);
  }

  private void readBack(int section, byte[] bytes, int filled, Map<Long, Extent> latest) {
    ByteBuffer block = ByteBuffer.wrap(bytes, 0, filled);
    while (true) {
      for (int at = block.limit() - PLACE_BYTES; at >= LINK_BYTES; at -= PLACE_BYTES) {
        long digest = block.position(at).getLong();
        latest.computeIfAbsent(digest, _ -> place(section, digest, block));
      }
      int file = block.clear().getInt();
      long position = block.getLong();
      if (block.getInt() == 0) {
        return;
      }
      int checksum = block.getInt();
      // Not a channel, which would fail for a thread that has been interrupted.
      try (var earlier = new RandomAccessFile(file(file), "r")) {
        earlier.seek(position);
        earlier.readFully(bytes);
      } catch (IOException gone) {
        return;
      }
      if (checksum(bytes) != checksum) {
        return;
      }
    }
  }

  private Extent place(int section, long digest, ByteBuffer rest) {
    return Extent.newBuilder()
        .setSection(section)
        .setDigest(digest)
        .setObject(rest.getLong())
        .setFile(file(rest.getInt()))
        .setPosition(rest.getLong())
        .setLength(rest.getLong())
        .build();
  }

  private static int checksum(byte[] block) {
    var sum = new CRC32C();
    sum.update(block);
    return (int) sum.getValue();
  }

  private synchronized int number(String file) {
    return fileNumbers.computeIfAbsent(
        file,
        _ -> {
          files.add(file);
          return files.size() - 1;
        });
  }

  private synchronized String file(int number) {
    return files.get(number);
  }
}
