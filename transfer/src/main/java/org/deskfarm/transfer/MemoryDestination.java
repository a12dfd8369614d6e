package org.deskfarm.transfer;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.deskfarm.format.object.ByteSource;
import org.deskfarm.format.object.DamagedObjectException;
import org.deskfarm.format.object.ObjectIndex;
import org.deskfarm.format.wire.ObjectRef;

/** Gives each piece a buffer of its own. */
final class MemoryDestination implements Destination<ByteBuffer> {
  private final Collection<ByteBuffer> rejected;

  /** A piece that has any of the {@code rejected} contents counts as damaged. */
  MemoryDestination(Collection<ByteBuffer> rejected) {
    this.rejected = rejected;
  }

  @Override
  public Map<ObjectSlice, ByteBuffer> local(long id, List<ObjectSlice> pieces) {
    return Map.of();
  }

  @Override
  public ByteBuffer receive(ObjectSlice piece, long length, Bytes bytes) throws IOException {
    return unlessRejected(piece, collect(length, bytes));
  }

  @Override
  public Map<ObjectSlice, ByteBuffer> rebuilt(
      ObjectRef object, List<ObjectSlice> pieces, Bytes bytes) throws IOException {
    ByteBuffer whole = collect(object.getSize(), bytes);
    ObjectIndex index = ObjectIndex.read(object.getId(), ByteSource.of(whole), object.getSize());
    Map<ObjectSlice, ByteBuffer> slices = new HashMap<>();
    for (ObjectSlice piece : pieces) {
      int length = (int) index.length(piece.first(), piece.count());
      ByteBuffer slice = whole.slice((int) index.position(piece.first()), length);
      slices.put(piece, unlessRejected(piece, slice));
    }
    return slices;
  }

  private ByteBuffer unlessRejected(ObjectSlice piece, ByteBuffer bytes)
      throws DamagedObjectException {
    if (rejected.contains(bytes)) {
      throw new DamagedObjectException(piece.object(), "it doesn't open with its file's key");
    }
    return bytes;
  }

  private static ByteBuffer collect(long length, Bytes bytes) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(Math.toIntExact(length));
    bytes.writeTo(buffer::put);
    return buffer.flip();
  }
}
