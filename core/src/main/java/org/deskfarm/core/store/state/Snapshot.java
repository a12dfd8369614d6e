package org.deskfarm.core.store.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.deskfarm.core.env.SnapshotParts;
import org.deskfarm.format.wire.NodeFact;
import org.deskfarm.format.wire.StoreFact;
import org.deskfarm.format.wire.StorePart;
import org.jspecify.annotations.Nullable;

/** The catalogue as a run of facts, cut into parts. */
final class Snapshot {
  private static final int VERSION = 4;
  private static final int FIRST_WITH_RIGHTS = 3;

  /** A smaller node takes less memory serialised than waiting to be. */
  static final int SHARED_BYTES = 400;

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
    private final SnapshotParts.Builder parts =
        new SnapshotParts.Builder(
            StorePart.newBuilder().setVersion(VERSION).build().toByteString());
    private final Map<String, Integer> firstWithColumns = new HashMap<>();

    /** Set for a backup, which has no kept states, and no table of objects to tell outputs by. */
    @Nullable Predicate<Inode> isOutput;

    void add(StoreFact.Builder fact) {
      parts.add(StorePart.newBuilder().addFacts(fact).build().toByteArray());
    }

    /** Facts of about so many bytes, which are made from values that never change. */
    void addLater(int bytes, Consumer<StorePart.Builder> facts) {
      parts.addLater(
          bytes,
          () -> {
            var part = StorePart.newBuilder();
            facts.accept(part);
            return part.build().toByteString();
          });
    }

    /** A file's manifest joins the rest of its node only when that is serialised. */
    void addNode(
        NodeFact node,
        @Nullable PackedManifest manifest,
        BiFunction<StoreFact.Builder, NodeFact, StoreFact.Builder> role) {
      boolean backup = isOutput != null;
      Supplier<StoreFact.Builder> whole =
          () ->
              role.apply(
                  StoreFact.newBuilder(),
                  manifest == null
                      ? node
                      : node.toBuilder()
                          .setManifest(backup ? manifest.spelledOut() : manifest.serialised())
                          .build());
      int bytes = manifest == null ? 0 : manifest.weight() + node.getKeptState().size();
      if (bytes < SHARED_BYTES) {
        add(whole.get());
      } else {
        addLater(
            bytes + node.getSerializedSize() - node.getKeptState().size(),
            part -> part.addFacts(whole.get()));
      }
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
      return parts.build();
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
