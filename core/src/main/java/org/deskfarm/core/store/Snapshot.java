package org.deskfarm.core.store;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import org.deskfarm.format.wire.StoreFact;
import org.deskfarm.format.wire.StorePart;

/** The catalogue as a run of facts, cut into parts. */
final class Snapshot {
  private static final int VERSION = 1;
  private static final int PART_BYTES = 900_000;

  private Snapshot() {}

  static final class Writer {
    private final List<ByteString> parts = new ArrayList<>();
    private final StorePart.Builder part = StorePart.newBuilder();
    private int bytes;

    void add(StoreFact.Builder builder) {
      StoreFact fact = builder.build();
      if (bytes > 0 && bytes + fact.getSerializedSize() > PART_BYTES) {
        cut();
      }
      part.addFacts(fact);
      bytes += fact.getSerializedSize();
    }

    List<ByteString> finish() {
      cut();
      return parts;
    }

    private void cut() {
      parts.add(part.setVersion(VERSION).build().toByteString());
      part.clear();
      bytes = 0;
    }
  }

  static final class Reader {
    private final Iterator<ByteString> parts;
    private final Deque<StoreFact> facts = new ArrayDeque<>();

    Reader(List<ByteString> parts) {
      this.parts = parts.iterator();
    }

    boolean at(StoreFact.KindCase kind) {
      fill();
      return !facts.isEmpty() && facts.getFirst().getKindCase() == kind;
    }

    StoreFact next() {
      fill();
      return facts.removeFirst();
    }

    private void fill() {
      while (facts.isEmpty() && parts.hasNext()) {
        try {
          StorePart part = StorePart.parseFrom(parts.next());
          if (part.getVersion() != VERSION) {
            throw new IllegalArgumentException(
                "the catalogue's snapshot has version " + part.getVersion() + ", not " + VERSION);
          }
          facts.addAll(part.getFactsList());
        } catch (InvalidProtocolBufferException e) {
          throw new IllegalArgumentException("the catalogue's snapshot is damaged", e);
        }
      }
    }
  }
}
