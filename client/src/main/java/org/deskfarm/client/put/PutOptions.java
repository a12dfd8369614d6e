package org.deskfarm.client.put;

import org.deskfarm.format.text.ChunkCutter;
import org.deskfarm.format.wire.TextOptions;
import org.jspecify.annotations.Nullable;

/**
 * How to put.
 *
 * @param resume carry on this user's unfinished put of the same name and the same local files
 * @param code a job's code, which the store hides and keeps in extra copies
 * @param replace what has the name goes to the trash, unless it has the same content
 * @param reading how jobs are to read the files; null leaves that to each job
 */
public record PutOptions(
    int chunkSize, boolean resume, boolean code, boolean replace, @Nullable TextOptions reading) {
  /** Both ends hold a few whole chunks in memory. */
  private static final int LARGEST_CHUNK_SIZE = 256 << 20;

  public static final int DEFAULT_CHUNK_SIZE = ChunkCutter.DEFAULT_CHUNK_SIZE;
  public static final PutOptions DEFAULT =
      new PutOptions(DEFAULT_CHUNK_SIZE, false, false, false, null);
  public static final PutOptions CODE =
      new PutOptions(DEFAULT_CHUNK_SIZE, false, true, false, null);

  /** Checks a chunk size as the user gave it. */
  public static PutOptions forFiles(long chunkSize, boolean resume) {
    if (chunkSize < 1 || chunkSize > LARGEST_CHUNK_SIZE) {
      throw new IllegalArgumentException("--chunk-size must be from 1 byte to 256MiB");
    }
    return new PutOptions((int) chunkSize, resume, false, false, null);
  }

  public PutOptions replacing(boolean replace) {
    return new PutOptions(chunkSize, resume, code, replace, reading);
  }

  public PutOptions readAs(TextOptions reading) {
    return new PutOptions(chunkSize, resume, code, replace, reading);
  }
}
