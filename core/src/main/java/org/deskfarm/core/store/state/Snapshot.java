package org.deskfarm.core.store.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.deskfarm.format.wire.NodeFact;
import org.deskfarm.format.wire.StoreFact;
import org.deskfarm.format.wire.StorePart;
import org.jspecify.annotations.Nullable;

/** The catalogue as a run of facts, cut into parts. */
final class Snapshot {
  private static final int VERSION = 3;
  private static final int FIRST_WITH_RIGHTS = 3;
  private static final int PART_BYTES = 900_000;
  private static final int SHARED_BYTES = 4_096;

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

    int count() {
      return files.size();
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
    private final List<ByteString> pieces = new ArrayList<>();
    private final StorePart.Builder part = StorePart.newBuilder();
    private final Map<String, Integer> firstWithColumns = new HashMap<>();
    private int bytes;

    /** Set for a backup, which has no kept states, and no table of objects to tell outputs by. */
    @Nullable Predicate<Inode> isOutput;

    void add(StoreFact.Builder builder) {
      StoreFact fact = builder.build();
      count(fact.getSerializedSize());
      part.addFacts(fact);
    }

    /**
     * A large manifest is not copied, since manifests are a third of a snapshot and a seat holds
     * two. Protobuf takes fields in any order, so it can follow the rest of its node.
     */
    void addNode(NodeFact.Builder node) {
      ByteString manifest = node.getManifest();
      if (manifest.size() < SHARED_BYTES) {
        add(StoreFact.newBuilder().setNode(node));
        return;
      }
      ByteString whole =
          node.clearManifest()
              .build()
              .toByteString()
              .concat(field(NodeFact.MANIFEST_FIELD_NUMBER, manifest));
      ByteString fact = field(StoreFact.NODE_FIELD_NUMBER, whole);
      count(fact.size());
      flush();
      pieces.add(field(StorePart.FACTS_FIELD_NUMBER, fact));
    }

    /** Of a file that has its number. Equal columns are written once. */
    void addColumns(Inode file, NodeFact.Builder fact) {
      String key = file.packed().columnsKey();
      if (!key.isEmpty()) {
        Integer earlier = firstWithColumns.putIfAbsent(key, file.numberInSnapshot);
        if (earlier == null) {
          fact.setColumns(file.packed().columns());
        } else {
          fact.setColumnsOf(earlier);
        }
      }
    }

    List<ByteString> finish() {
      cut();
      return parts;
    }

    private void count(int factBytes) {
      if (bytes > 0 && bytes + factBytes > PART_BYTES) {
        cut();
      }
      bytes += factBytes;
    }

    private void flush() {
      pieces.add(part.build().toByteString());
      part.clear();
    }

    private void cut() {
      part.setVersion(VERSION);
      flush();
      parts.add(ByteString.copyFrom(pieces));
      pieces.clear();
      bytes = 0;
    }

    /** A length-delimited field, as a rope. */
    private static ByteString field(int number, ByteString content) {
      byte[] head =
          new byte
              [CodedOutputStream.computeTagSize(number)
                  + CodedOutputStream.computeUInt32SizeNoTag(content.size())];
      var out = CodedOutputStream.newInstance(head);
      try {
        out.writeTag(number, WireFormat.WIRETYPE_LENGTH_DELIMITED);
        out.writeUInt32NoTag(content.size());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      return ByteString.copyFrom(head).concat(content);
    }
  }

  static final class Reader extends Numbering {
    private final Iterator<ByteString> parts;
    private final Deque<StoreFact> facts = new ArrayDeque<>();
    private int version;

    /** Of a backup's files, those that jobs wrote. */
    final Set<Inode> outputs = new HashSet<>();

    Reader(List<ByteString> parts) {
      this.parts = parts.iterator();
    }

    /** Once a fact has been read. */
    boolean hasRights() {
      return version >= FIRST_WITH_RIGHTS;
    }

    boolean at(StoreFact.KindCase kind) {
      fill();
      return !facts.isEmpty() && facts.getFirst().getKindCase() == kind;
    }

    StoreFact next() {
      fill();
      return facts.removeFirst();
    }

    ByteString columns(NodeFact fact) {
      return fact.hasColumnsOf() ? file(fact.getColumnsOf()).packed().columns() : fact.getColumns();
    }

    private void fill() {
      while (facts.isEmpty() && parts.hasNext()) {
        try {
          StorePart part = StorePart.parseFrom(parts.next());
          if (part.getVersion() < 1 || part.getVersion() > VERSION) {
            throw new IllegalArgumentException(
                "the catalogue's snapshot has version " + part.getVersion() + ", not " + VERSION);
          }
          version = part.getVersion();
          facts.addAll(part.getFactsList());
        } catch (InvalidProtocolBufferException e) {
          throw new IllegalArgumentException("the catalogue's snapshot is damaged", e);
        }
      }
    }
  }
}
