package org.deskfarm.client.backup;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.deskfarm.core.store.state.Paths;
import org.deskfarm.format.object.ByteSource;
import org.deskfarm.format.object.Seals;
import org.deskfarm.format.wire.BackupHead;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.FolderSnapshot;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.StoreFact;
import org.deskfarm.format.wire.StorePart;

/**
 * The catalogue as one backup has it, with every file's key.
 *
 * @param parts each a serialised StorePart
 */
record Moment(BackupHead head, List<ByteString> parts) {
  /** An object, and the first file that has it. */
  record Needed(ObjectRef object, ByteString key, String path) implements ChunkCheck {
    long id() {
      return object.getId();
    }

    /** Tries every checksum and every seal. */
    @Override
    public void verify(ByteBuffer bytes) throws IOException {
      ChunkCheck.checksums(id()).verify(bytes);
      Seals.verify(Seals.checkOf(object, key), ByteSource.of(bytes), () -> {});
    }
  }

  static long bytesOf(List<Needed> objects) {
    return objects.stream().mapToLong(needed -> needed.object().getSize()).sum();
  }

  /** Each once, in the order of their files. */
  List<Needed> objects() throws IOException {
    List<Needed> objects = new ArrayList<>();
    var seen = new LongOpenHashSet();
    forEachUse(
        needed -> {
          if (seen.add(needed.id())) {
            objects.add(needed);
          }
        });
    return objects;
  }

  /** Small files share an object. A file that snapshots have too is named once. */
  SortedSet<String> filesWith(Set<Long> objects) throws IOException {
    SortedSet<String> paths = new TreeSet<>();
    forEachUse(
        needed -> {
          if (objects.contains(needed.id())) {
            paths.add(needed.path());
          }
        });
    return paths;
  }

  private void forEachUse(Consumer<Needed> action) throws IOException {
    // A tree is its nodes in preorder, so this has a folder once for each child that is to come.
    Deque<String> parents = new ArrayDeque<>(List.of(Paths.ROOT));
    for (ByteString part : parts) {
      for (StoreFact fact : StorePart.parseFrom(part).getFactsList()) {
        if (fact.hasFolderSnapshot()) {
          FolderSnapshot snapshot = fact.getFolderSnapshot().getEntry();
          parents.push(snapshot.getPath() + "@" + snapshot.getName());
        } else if (fact.hasNode()) {
          String path = Paths.join(parents.pop(), fact.getNode().getName());
          Collections.nCopies(fact.getNode().getChildren(), path).forEach(parents::push);
          Manifest file = Manifest.parseFrom(fact.getNode().getManifest());
          Stream.concat(file.getChunksList().stream(), file.getUnpacked().getChunksList().stream())
              .map(Chunk::getObject)
              .forEachOrdered(object -> action.accept(new Needed(object, file.getKey(), path)));
        }
      }
    }
  }
}
