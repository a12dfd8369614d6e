package org.deskfarm.transfer;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.deskfarm.format.wire.ObjectRef;

/** Where one fetch puts what it gets. Several threads call it at once. */
interface Destination<T> {
  /** The pieces of an object that is here already, or else none. */
  Map<ObjectSlice, T> local(long id, List<ObjectSlice> pieces)
      throws IOException, InterruptedException;

  T receive(ObjectSlice piece, long length, Bytes bytes) throws IOException;

  /** Takes a whole object that parity has rebuilt, and picks the pieces out of it. */
  Map<ObjectSlice, T> rebuilt(ObjectRef object, List<ObjectSlice> pieces, Bytes bytes)
      throws IOException, InterruptedException;
}
