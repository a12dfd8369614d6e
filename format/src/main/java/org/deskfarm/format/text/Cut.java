package org.deskfarm.format.text;

import java.io.IOException;
import java.nio.channels.WritableByteChannel;
import org.deskfarm.format.object.ObjectWriter;
import org.deskfarm.format.wire.Chunk;

/** A chunk that has been cut and not yet stored. It may be handed to another thread. */
public final class Cut {
  /** The section of a chunk's object that repeats the file's {@link Head}. */
  public static final int HEAD_SECTION = 0;

  /** The section that holds the chunk's own bytes. */
  public static final int BODY_SECTION = 1;

  private final Chunk chunk;
  private final byte[] head;
  private final byte[] bytes;
  private final Runnable recycle;
  private boolean released;

  Cut(Chunk chunk, byte[] head, byte[] bytes, Runnable recycle) {
    this.chunk = chunk;
    this.head = head;
    this.bytes = bytes;
    this.recycle = recycle;
  }

  /** The chunk's place in its file, with no object yet. */
  public Chunk chunk() {
    return chunk;
  }

  /** The chunk is the first {@code chunk().getLength()} of these. */
  public byte[] bytes() {
    if (released) {
      throw new IllegalStateException("The cut's bytes have been released.");
    }
    return bytes;
  }

  /** Writes the chunk as the object {@code id}, and returns its entry for the manifest. */
  public Chunk seal(long id, byte[] key, WritableByteChannel out) throws IOException {
    var writer = new ObjectWriter(id, key, out);
    writer.write(head, 0, head.length);
    writer.endSection();
    new Body(bytes(), chunk.getLength(), writer).write(chunk.getOffset() == 0);
    writer.endSection();
    return chunk.toBuilder().setObject(writer.finish()).build();
  }

  /** Lets the cutter use the bytes' memory again. Optional. */
  public void release() {
    if (!released) {
      released = true;
      recycle.run();
    }
  }
}
