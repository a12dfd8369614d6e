package org.deskfarm.format.object;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Checks every byte of an object, or of some of its sections, with no key, as the bytes pass by in
 * pieces of any size.
 */
public final class ObjectVerifier {
  private enum Part {
    OBJECT_HEADER,
    FRAME_HEADER,
    BODY,
    CHECKSUM,
    INDEX,
    END
  }

  private final long id;

  /** Null when only some sections are expected. */
  private final ObjectIndex.@Nullable Builder index;

  private final int endSection;
  private final CRC32C checksum = new CRC32C();

  private Part part = Part.END;

  /** Collects the current part, unless it is a body. */
  private ByteBuffer field = ByteBuffer.allocate(ObjectHeader.BYTES);

  private int bodyLeft;
  private boolean lastFrame;
  private int section;
  private int frameNumber;
  private long position;

  private ObjectVerifier(long id, ObjectIndex.@Nullable Builder index, int first, int endSection) {
    this.id = id;
    this.index = index;
    this.section = first;
    this.endSection = endSection;
  }

  public static ObjectVerifier ofObject(long id) {
    ObjectVerifier verifier = new ObjectVerifier(id, new ObjectIndex.Builder(), 0, -1);
    verifier.expect(Part.OBJECT_HEADER, ObjectHeader.BYTES);
    return verifier;
  }

  public static ObjectVerifier ofSections(long id, int first, int count) {
    ObjectVerifier verifier = new ObjectVerifier(id, null, first, first + count);
    verifier.expectFrame();
    return verifier;
  }

  /** Checks the buffer's remaining bytes, and leaves its position alone. */
  public void update(ByteBuffer buffer) throws DamagedObjectException {
    ByteBuffer bytes = buffer.duplicate();
    while (bytes.position() < buffer.limit()) {
      if (part == Part.END) {
        throw new DamagedObjectException.TrailingBytes(id, position);
      }
      int wanted = part == Part.BODY ? bodyLeft : field.remaining();
      int count = Math.min(wanted, buffer.limit() - bytes.position());
      bytes.limit(bytes.position() + count);
      position += count;
      if (part == Part.BODY) {
        checksum.update(bytes);
        bodyLeft -= count;
      } else {
        field.put(bytes);
      }
      if (count == wanted) {
        endPart();
      }
    }
  }

  /** Checks that nothing is missing. */
  public void finish() throws DamagedObjectException {
    if (part != Part.END) {
      throw new DamagedObjectException(id, "it is cut short");
    }
  }

  private void endPart() throws DamagedObjectException {
    switch (part) {
      case OBJECT_HEADER -> {
        ObjectHeader.isParity(id, field.array());
        expectFrame();
      }
      case FRAME_HEADER -> startFrame(Frame.parse(id, field.array(), 0));
      case BODY -> expect(Part.CHECKSUM, Frame.CHECKSUM_BYTES);
      case CHECKSUM -> endFrame();
      case INDEX -> {
        if (index == null || !Arrays.equals(field.array(), index.encode(id))) {
          throw new DamagedObjectException(id, "its index fails its check");
        }
        part = Part.END;
      }
      case END -> throw new IllegalStateException();
    }
  }

  private void startFrame(Frame frame) throws DamagedObjectException {
    if (frame.section() != section || (frame.has(Frame.INDEX) && frameNumber > 0)) {
      throw new DamagedObjectException(id, "section " + section + " is not where it should be");
    }
    if (frame.has(Frame.INDEX)) {
      field = ByteBuffer.allocate(frame.totalLength()).put(field.flip());
      part = Part.INDEX;
      return;
    }
    checksum.reset();
    checksum.update(field.array(), 0, Frame.HEADER_BYTES);
    lastFrame = frame.has(Frame.LAST);
    bodyLeft = frame.storedLength();
    part = Part.BODY;
  }

  private void endFrame() throws DamagedObjectException {
    if (field.getInt(0) != Frame.finishChecksum(checksum, id, frameNumber++)) {
      throw new DamagedObjectException(id, "section " + section + " fails its checksum");
    }
    if (lastFrame) {
      section++;
      frameNumber = 0;
      if (index != null) {
        index.add(position);
      }
    }
    expectFrame();
  }

  private void expectFrame() {
    expect(section == endSection ? Part.END : Part.FRAME_HEADER, Frame.HEADER_BYTES);
  }

  private void expect(Part next, int length) {
    part = next;
    field.clear().limit(length);
  }
}
