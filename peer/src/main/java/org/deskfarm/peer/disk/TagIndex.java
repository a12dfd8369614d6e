package org.deskfarm.peer.disk;

import static java.nio.file.StandardOpenOption.APPEND;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.deskfarm.format.ObjectIds;

/**
 * A second note of which objects each file of tags speaks of, so that a file which can't be read
 * casts doubt on those alone. An entry that is missing only widens the doubt, so failures here are
 * passed over, and additions are not synced.
 */
final class TagIndex {
  private static final long MAGIC_AND_VERSION = 0x44464901; // "DFI", 1

  private final TagFiles files;
  private final Path path;

  TagIndex(TagFiles files) {
    this.files = files;
    path = files.folder().resolve("index");
  }

  /** By file, as far as the entries are sound. */
  Map<Long, List<Long>> read() {
    Map<Long, List<Long>> entries = new HashMap<>();
    LongBuffer in;
    try {
      in = ByteBuffer.wrap(Files.readAllBytes(path)).asLongBuffer();
    } catch (IOException _) {
      return entries;
    }
    if (!in.hasRemaining() || in.get() != MAGIC_AND_VERSION) {
      return entries;
    }
    while (in.remaining() > 2) {
      long file = in.get();
      long count = in.get();
      if (count < 0 || count >= in.remaining()) {
        break;
      }
      List<Long> objects = LongStream.generate(in::get).limit(count).boxed().toList();
      if (in.get() != checksum(file, objects)) {
        break;
      }
      entries.put(file, objects);
    }
    return entries;
  }

  /** Synced, since the number of a file that is gone may be used again. */
  void replace(Map<Long, List<Long>> entries) throws InterruptedException {
    LongStream all =
        entries.entrySet().stream().flatMapToLong(each -> entry(each.getKey(), each.getValue()));
    try {
      files.replace(path, bytes(LongStream.concat(LongStream.of(MAGIC_AND_VERSION), all)));
    } catch (IOException _) {
      // The disk may have become read-only.
    }
  }

  void add(long file, List<Long> objects) throws InterruptedException {
    try {
      Files.write(path, bytes(entry(file, objects)).array(), APPEND);
    } catch (IOException _) {
      replace(Map.of(file, objects));
    }
  }

  private static LongStream entry(long file, List<Long> objects) {
    LongStream.Builder words = LongStream.builder().add(file).add(objects.size());
    objects.forEach(words::add);
    return words.add(checksum(file, objects)).build();
  }

  private static long checksum(long file, List<Long> objects) {
    return objects.stream().reduce(file, (sum, object) -> ObjectIds.hash(sum) + object);
  }

  private static ByteBuffer bytes(LongStream words) {
    long[] all = words.toArray();
    ByteBuffer bytes = ByteBuffer.allocate(all.length * Long.BYTES);
    bytes.asLongBuffer().put(all);
    return bytes;
  }
}
