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
  private static final int VERSION = 2;
  private static final int PART_BYTES = 900_000;

  private Snapshot() {}

  /** Numbers a snapshot's files in the order in which they come, so that jobs can refer to them. */
  abstract static class Numbering {
    private final List<String> names = new ArrayList<>();
    private final List<Inode> files = new ArrayList<>();

    void number(String name, Inode file) {
      file.numberInSnapshot = files.size();
      names.add(name);
      files.add(file);
    }

    boolean has(Inode file) {
      return file.numberInSnapshot < files.size() && files.get(file.numberInSnapshot).equals(file);
    }

    String name(int number) {
      return names.get(number);
    }

    Inode file(int number) {
      return files.get(number);
    }
  }

  static final class Writer extends Numbering {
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

  static final class Reader extends Numbering {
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
          if (part.getVersion() < 1 || part.getVersion() > VERSION) {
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
