package org.deskfarm.transfer;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.deskfarm.format.object.ObjectIndex;
import org.deskfarm.format.wire.ObjectRef;

/** Where one fetch puts what it gets. Several threads call it at once. */
interface Destination<T> {
  /** The pieces of an object that is here already, or else none. */
  Map<ObjectSlice, T> local(long id, List<ObjectSlice> pieces)
      throws IOException, InterruptedException;

  /** The pieces in a neighbour's file, as yet unchecked, or none if they must be copied. */
  default Map<ObjectSlice, T> shared(ObjectIndex index, Path copy, List<ObjectSlice> pieces) {
    return Map.of();
  }

  T receive(ObjectSlice piece, long length, Bytes bytes) throws IOException;

  /** Takes a whole object that parity has rebuilt, and picks the pieces out of it. */
  Map<ObjectSlice, T> rebuilt(ObjectRef object, List<ObjectSlice> pieces, Bytes bytes)
      throws IOException, InterruptedException;
}
