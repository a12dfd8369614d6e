package org.deskfarm.transfer;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import org.deskfarm.format.object.ObjectVerifier;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.ReadObject;
import org.deskfarm.format.wire.ReadObjects;
import org.deskfarm.format.wire.SectionRange;
import org.deskfarm.format.wire.TransferRequest;
import org.deskfarm.net.BulkStream;

/** Reads pieces of some objects from one holder, and checks them as they arrive. */
record HolderRead<T>(
    Holders holders, Contact holder, Destination<T> destination, LongConsumer progress) {
  /** A request is one message, so it names only about this many pieces. */
  private static final int MOST_PER_REQUEST = 20_000;

  /** {@code arrived} hears of each object that the holder has, once all its pieces are in. */
  void run(
      Map<Long, List<ObjectSlice>> wanted,
      boolean hasty,
      BiConsumer<Long, Map<ObjectSlice, T>> arrived)
      throws IOException {
    for (var rest = wanted.entrySet().iterator(); rest.hasNext(); ) {
      ReadObjects.Builder read = nextRequest(rest);
      try (BulkStream stream =
          holders.open(holder, TransferRequest.newBuilder().setRead(read), hasty)) {
        var lengths = new Lengths(stream);
        for (ReadObject object : read.getObjectsList()) {
          Map<ObjectSlice, T> received =
              receive(requireNonNull(wanted.get(object.getObject())), lengths, stream);
          if (!received.isEmpty()) {
            arrived.accept(object.getObject(), received);
          }
        }
      }
    }
  }

  private static ReadObjects.Builder nextRequest(
      Iterator<Map.Entry<Long, List<ObjectSlice>>> objects) {
    var read = ReadObjects.newBuilder();
    for (int pieces = 0; pieces < MOST_PER_REQUEST && objects.hasNext(); ) {
      Map.Entry<Long, List<ObjectSlice>> next = objects.next();
      ReadObject.Builder object = ReadObject.newBuilder().setObject(next.getKey());
      for (ObjectSlice piece : next.getValue()) {
        object.addRanges(SectionRange.newBuilder().setFirst(piece.first()).setCount(piece.count()));
      }
      read.addObjects(object);
      pieces += object.getRangesCount();
    }
    return read;
  }

  /** Empty if the holder lacks the object. */
  private Map<ObjectSlice, T> receive(List<ObjectSlice> pieces, Lengths lengths, BulkStream stream)
      throws IOException {
    Map<ObjectSlice, T> received = new HashMap<>();
    for (ObjectSlice piece : pieces) {
      long length = lengths.take();
      if (length < 0) {
        return Map.of();
      }
      var verifier = ObjectVerifier.ofSections(piece.object(), piece.first(), piece.count());
      Bytes bytes = Bytes.of(stream, length).checkedBy(verifier).countedBy(progress);
      received.put(piece, destination.receive(piece, length, bytes));
    }
    return received;
  }
}
