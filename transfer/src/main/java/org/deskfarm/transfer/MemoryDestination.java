package org.deskfarm.transfer;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.deskfarm.format.object.ByteSource;
import org.deskfarm.format.object.ObjectIndex;
import org.deskfarm.format.wire.ObjectRef;

/** Gives each piece a buffer of its own. */
final class MemoryDestination implements Destination<ByteBuffer> {
  @Override
  public Map<Piece, ByteBuffer> local(long id, List<Piece> pieces) {
    return Map.of();
  }

  @Override
  public ByteBuffer receive(Piece piece, long length, Bytes bytes) throws IOException {
    return collect(length, bytes);
  }

  @Override
  public Map<Piece, ByteBuffer> rebuilt(ObjectRef object, List<Piece> pieces, Bytes bytes)
      throws IOException {
    ByteBuffer whole = collect(object.getSize(), bytes);
    ObjectIndex index = ObjectIndex.read(object.getId(), ByteSource.of(whole), object.getSize());
    Map<Piece, ByteBuffer> slices = new HashMap<>();
    for (Piece piece : pieces) {
      int length = (int) index.length(piece.first(), piece.count());
      slices.put(piece, whole.slice((int) index.position(piece.first()), length));
    }
    return slices;
  }

  private static ByteBuffer collect(long length, Bytes bytes) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(Math.toIntExact(length));
    bytes.writeTo(buffer::put);
    return buffer.flip();
  }
}
