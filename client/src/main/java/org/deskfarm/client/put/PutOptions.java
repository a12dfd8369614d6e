package org.deskfarm.client.put;

import java.util.List;
import java.util.Map;
import org.deskfarm.format.text.ChunkCutter;
import org.jspecify.annotations.Nullable;

/**
 * How to put.
 *
 * @param resume carry on this user's unfinished put of the same name and the same local files
 * @param origin set for a job's code, which the store hides and keeps in extra copies
 * @param replace what has the name goes to the trash, unless it has the same content
 * @param readings how jobs are to read the files
 */
public record PutOptions(
    int chunkSize,
    boolean resume,
    @Nullable CodeOrigin origin,
    boolean replace,
    PutReadings readings,
    boolean unpacks) {
  /** Both ends hold a few whole chunks in memory. */
  private static final int LARGEST_CHUNK_SIZE = 256 << 20;

  public static final int DEFAULT_CHUNK_SIZE = ChunkCutter.DEFAULT_CHUNK_SIZE;
  public static final PutOptions DEFAULT =
      new PutOptions(DEFAULT_CHUNK_SIZE, false, null, false, PutReadings.NONE, true);

  /** As the fields of {@code BeginPut}. Both are empty for code that is made of local files. */
  public record CodeOrigin(List<Long> copiedFrom, Map<String, Long> read) {}

  public static PutOptions forCode(CodeOrigin origin) {
    return new PutOptions(DEFAULT_CHUNK_SIZE, false, origin, false, PutReadings.NONE, false);
  }

  public boolean code() {
    return origin != null;
  }

  /** Checks a chunk size as the user gave it. */
  public static PutOptions forFiles(long chunkSize, boolean resume) {
    if (chunkSize < 1 || chunkSize > LARGEST_CHUNK_SIZE) {
      throw new IllegalArgumentException("--chunk-size must be from 1 byte to 256MiB");
    }
    return new PutOptions((int) chunkSize, resume, null, false, PutReadings.NONE, true);
  }

  public PutOptions replacing(boolean replace) {
    return new PutOptions(chunkSize, resume, origin, replace, readings, unpacks);
  }

  public PutOptions readAs(PutReadings readings) {
    return new PutOptions(chunkSize, resume, origin, replace, readings, unpacks);
  }

  /** Whether the text of a large compressed file is stored too, for jobs to read. */
  public PutOptions unpacking(boolean unpacks) {
    return new PutOptions(chunkSize, resume, origin, replace, readings, unpacks);
  }
}
