package org.deskfarm.format.text;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.WritableByteChannel;
import java.nio.file.Path;
import java.security.MessageDigest;
import org.deskfarm.format.CorruptionException;
import org.deskfarm.format.object.ByteSource;
import org.deskfarm.format.object.ObjectBuffer;
import org.deskfarm.format.object.ObjectWriter;
import org.deskfarm.format.object.QuickDigest;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.ObjectRef;

/** A chunk that has been cut and not yet stored. It may be handed to another thread. */
public final class Cut {
  /** The section of a chunk's object that repeats the file's {@link Head}. */
  public static final int HEAD_SECTION = 0;

  /** The section that holds the chunk's own bytes. */
  public static final int BODY_SECTION = 1;

  private final Chunk chunk;
  private final byte[] head;
  private final int headChecksum;
  private final byte[] bytes;
  private final Runnable recycle;
  private boolean released;
  private boolean hasTables;
  private boolean ofRun;
  boolean endsFile;

  Cut(Chunk chunk, byte[] head, int headChecksum, byte[] bytes, Runnable recycle) {
    this.chunk = chunk;
    this.head = head;
    this.headChecksum = headChecksum;
    this.bytes = bytes;
    this.recycle = recycle;
  }

  /** The chunk's place in its file and its checksum, with no object yet. */
  public Chunk chunk() {
    return chunk;
  }

  public boolean endsFile() {
    return endsFile;
  }

  /**
   * This cut, of a run of a Parquet file's bytes that was cut by itself and begins at {@code start}
   * in its file.
   *
   * @param isRecord the whole run is one record; otherwise none starts in it
   */
  public Cut inRun(long start, boolean isRecord) {
    int first = isRecord && chunk.getOffset() == 0 ? 0 : -1;
    var moved = chunk.toBuilder().setOffset(start + chunk.getOffset()).clearLine();
    var cut =
        new Cut(
            moved.setLineStart(first).setRowStart(first).build(), new byte[0], 0, bytes(), recycle);
    cut.ofRun = true;
    return cut;
  }

  /** The chunk is the first {@code chunk().getLength()} of these. */
  public byte[] bytes() {
    if (released) {
      throw new IllegalStateException("The cut's bytes have been released.");
    }
    return bytes;
  }

  /** Adds all that its object and its entry in a manifest are made from. */
  public void addTo(MessageDigest digest) {
    digest.update(chunk.toByteArray());
    digest.update(head);
    QuickDigest.update(digest, bytes(), chunk.getLength());
  }

  /**
   * Writes the chunk to an empty buffer as the object {@code id}, reads it back, and returns its
   * entry for the manifest.
   *
   * @throws CorruptionException if the object doesn't hold the bytes that the cutter was given
   */
  public Chunk seal(long id, byte[] key, ObjectBuffer out) throws IOException {
    return seal(id, key, out, ReadBack.Tables.UNSEEN);
  }

  /** The same, and shows the tables that it reads back. */
  public Chunk seal(long id, byte[] key, ObjectBuffer out, ReadBack.Tables tables)
      throws IOException {
    return verified(write(id, key, out), key, ByteSource.of(out.bytes()), tables);
  }

  /** Once it is sealed: whether any of its rows are stored by column. */
  public boolean hasTables() {
    return hasTables;
  }

  /** As the first {@code seal}, to a new file. */
  public Chunk seal(long id, byte[] key, Path file) throws IOException {
    try (var out = FileChannel.open(file, CREATE_NEW, READ, WRITE)) {
      return verified(write(id, key, out), key, ByteSource.of(out), ReadBack.Tables.UNSEEN);
    }
  }

  private ObjectRef write(long id, byte[] key, WritableByteChannel out) throws IOException {
    var writer = new ObjectWriter(id, key, out);
    writer.write(head, 0, head.length);
    writer.endSection();
    boolean startsFile = chunk.getOffset() == 0;
    if (ofRun
        || (startsFile && FileKind.certainly(bytes(), chunk.getLength()) == FileKind.PARQUET)) {
      writer.writeSeekable(bytes(), chunk.getLength());
    } else {
      hasTables = new Body(bytes(), chunk.getLength(), writer).write(startsFile);
    }
    writer.endSection();
    return writer.finish();
  }

  private Chunk verified(ObjectRef object, byte[] key, ByteSource sealed, ReadBack.Tables tables)
      throws IOException {
    ReadBack.require(headChecksum, object, key, HEAD_SECTION, sealed);
    ReadBack.require(chunk.getChecksum(), object, key, BODY_SECTION, sealed, tables);
    return chunk.toBuilder().setObject(object).build();
  }

  /** Lets the cutter use the bytes' memory again. Optional. */
  public void release() {
    if (!released) {
      released = true;
      recycle.run();
    }
  }
}
