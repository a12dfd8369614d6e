package org.deskfarm.client.put;

import org.deskfarm.format.text.ChunkCutter;

/**
 * How to put.
 *
 * @param resume carry on this user's unfinished put of the same name and the same local files
 * @param code a job's code, which the store hides and keeps in extra copies
 * @param replace what has the name goes to the trash, unless it has the same content
 * @param readings how jobs are to read the files
 */
public record PutOptions(
    int chunkSize,
    boolean resume,
    boolean code,
    boolean replace,
    PutReadings readings,
    boolean unpacks) {
  /** Both ends hold a few whole chunks in memory. */
  private static final int LARGEST_CHUNK_SIZE = 256 << 20;

  public static final int DEFAULT_CHUNK_SIZE = ChunkCutter.DEFAULT_CHUNK_SIZE;
  public static final PutOptions DEFAULT =
      new PutOptions(DEFAULT_CHUNK_SIZE, false, false, false, PutReadings.NONE, true);
  public static final PutOptions CODE =
      new PutOptions(DEFAULT_CHUNK_SIZE, false, true, false, PutReadings.NONE, false);

  /** Checks a chunk size as the user gave it. */
  public static PutOptions forFiles(long chunkSize, boolean resume) {
    if (chunkSize < 1 || chunkSize > LARGEST_CHUNK_SIZE) {
      throw new IllegalArgumentException("--chunk-size must be from 1 byte to 256MiB");
    }
    return new PutOptions((int) chunkSize, resume, false, false, PutReadings.NONE, true);
  }

  public PutOptions replacing(boolean replace) {
    return new PutOptions(chunkSize, resume, code, replace, readings, unpacks);
  }

  public PutOptions readAs(PutReadings readings) {
    return new PutOptions(chunkSize, resume, code, replace, readings, unpacks);
  }

  /** Whether the text of a large compressed file is stored too, for jobs to read. */
  public PutOptions unpacking(boolean unpacks) {
    return new PutOptions(chunkSize, resume, code, replace, readings, unpacks);
  }
}
