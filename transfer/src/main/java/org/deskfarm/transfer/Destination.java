package org.deskfarm.transfer;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.deskfarm.format.wire.ObjectRef;

/** Where one fetch puts what it gets. Several threads call it at once. */
interface Destination<T> {
  /** The pieces of an object that is here already, or else none. */
  Map<Piece, T> local(long id, List<Piece> pieces) throws IOException, InterruptedException;

  T receive(Piece piece, long length, Bytes bytes) throws IOException;

  /** Takes a whole object that parity has rebuilt, and picks the pieces out of it. */
  Map<Piece, T> rebuilt(ObjectRef object, List<Piece> pieces, Bytes bytes)
      throws IOException, InterruptedException;
}
