package org.deskfarm.core.store;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.deskfarm.format.Digests;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.Tag;
import org.deskfarm.format.wire.TaggedFile;
import org.deskfarm.format.wire.TextOptions;

/** Works out the tags of some files as they were at one moment, a few at a time. */
final class TagWalk {
  /** As many as an output of the most reducers has. */
  private static final int MOST_EMPTY_NEIGHBOURS = 10_001;

  /** An object's tag, serialised. */
  record Made(long object, long digest, ByteString tag) {}

  private record Folder(String path, boolean removed, long outputBytes) {}

  private record Named(Folder folder, String name, Inode file, List<String> emptyNeighbours) {}

  private final ObjectTable table;
  private final long edition;
  private final MessageDigest sha256 = Digests.sha256();
  private final Deque<Named> files = new ArrayDeque<>();

  /** Files of one chunk come last, since any other may turn out to share their object. */
  private final Long2ObjectLinkedOpenHashMap<List<Named>> small =
      new Long2ObjectLinkedOpenHashMap<>();

  /** Of the first of {@link #files}. Those of its unpacked text follow its own. */
  private int nextChunk;

  private ByteString key = ByteString.EMPTY;

  TagWalk(Catalogue catalogue) {
    table = catalogue.objects;
    edition = catalogue.holdings.eras.edition();
  }

  /** Takes in a file, or all that is under a folder. */
  void add(String path, Inode node, boolean removed) {
    if (node.isFolder()) {
      addFolder(new Folder(path, removed, outputBytes(node)), node);
    } else if (hasTags(node)) {
      var folder = new Folder(Paths.parent(path), removed, 0);
      files.add(new Named(folder, Paths.name(path), node, List.of()));
    }
  }

  boolean done() {
    return files.isEmpty() && small.isEmpty();
  }

  /** Goes on by about so many chunks. */
  void step(int chunks, Consumer<Made> made) {
    for (int left = chunks; left > 0 && !done(); left--) {
      if (files.isEmpty()) {
        List<Named> sharers = small.removeFirst();
        left -= sharers.size() - 1;
        made.accept(beginning(sharers));
      } else {
        stepInFile(files.getFirst(), made);
      }
    }
  }

  private void stepInFile(Named named, Consumer<Made> made) {
    PackedManifest own = named.file.packed();
    PackedManifest text = own.unpacked();
    int count = own.chunkCount() + (text == null ? 0 : text.chunkCount());
    if (count == 1) {
      small.computeIfAbsent(own.object(0), _ -> new ArrayList<>(1)).add(named);
    } else if (nextChunk == 0) {
      made.accept(beginning(List.of(named)));
    } else {
      var tag = Tag.newBuilder().setFirst(own.object(0));
      if (text != null && nextChunk >= own.chunkCount()) {
        tag.setUnpacked(true).setChunk(text.chunk(nextChunk - own.chunkCount()));
      } else {
        tag.setChunk(own.chunk(nextChunk));
      }
      made.accept(finish(tag.getChunk(), tag));
    }
    if (++nextChunk == count) {
      nextChunk = 0;
      files.removeFirst();
    }
  }

  private Made beginning(List<Named> sharers) {
    var tag = Tag.newBuilder();
    TextOptions reading = null;
    for (Named named : sharers) {
      PackedManifest packed = named.file.packed();
      Manifest.Builder manifest = packed.head().addChunks(packed.chunk(0));
      PackedManifest text = packed.unpacked();
      if (text != null) {
        manifest.setUnpacked(text.head());
      }
      // Thousands of small files can share an object, and options with many columns.
      boolean sameReading = manifest.hasReading() && manifest.getReading().equals(reading);
      reading = manifest.hasReading() ? manifest.getReading() : null;
      if (sameReading) {
        manifest.clearReading();
      }
      tag.addFiles(
          TaggedFile.newBuilder()
              .setSameReading(sameReading)
              .setPath(Paths.join(named.folder.path, named.name))
              .setOwner(named.file.owner)
              .setCreatedMillis(named.file.createdMillis)
              .setRemoved(named.folder.removed)
              .setManifest(manifest)
              .setOutputBytes(named.folder.outputBytes)
              .addAllEmptyNeighbours(named.emptyNeighbours));
    }
    Manifest first = tag.getFiles(0).getManifest();
    key = first.getKey();
    return finish(first.getChunks(0), tag);
  }

  /** The digest is in the clear, so the key goes into it, or a holder could test guesses. */
  private Made finish(Chunk chunk, Tag.Builder tag) {
    ByteString bytes = tag.build().toByteString();
    sha256.update(key.asReadOnlyByteBuffer());
    sha256.update(bytes.asReadOnlyByteBuffer());
    return new Made(
        chunk.getObject().getId(), ByteBuffer.wrap(sha256.digest()).getLong() ^ edition, bytes);
  }

  private void addFolder(Folder folder, Inode node) {
    List<String> empty = new ArrayList<>();
    List<String> carried = empty;
    for (Map.Entry<String, Inode> entry : node.children().entrySet()) {
      Inode child = entry.getValue();
      if (child.isFolder()) {
        add(Paths.join(folder.path, entry.getKey()), child, folder.removed);
      } else if (hasTags(child)) {
        files.add(new Named(folder, entry.getKey(), child, carried));
        carried = List.of();
      } else if (!child.isKeptState() && empty.size() < MOST_EMPTY_NEIGHBOURS) {
        empty.add(entry.getKey());
      }
    }
  }

  /** A kept state can be made again. */
  private static boolean hasTags(Inode file) {
    return !file.isKeptState() && file.packed().chunkCount() > 0;
  }

  private long outputBytes(Inode folder) {
    Inode.Origin origin = folder.origin;
    boolean output = origin != null ? !origin.altered() : Outputs.isKnownByObjects(folder, table);
    return output ? folder.files().mapToLong(file -> file.packed().size()).sum() : 0;
  }
}
