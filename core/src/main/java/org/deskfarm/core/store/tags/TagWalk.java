package org.deskfarm.core.store.tags;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.deskfarm.core.store.state.Catalogue;
import org.deskfarm.core.store.state.Inode;
import org.deskfarm.core.store.state.ObjectPurpose;
import org.deskfarm.core.store.state.ObjectTable;
import org.deskfarm.core.store.state.PackedManifest;
import org.deskfarm.core.store.state.Principals;
import org.deskfarm.core.store.state.SameReadings;
import org.deskfarm.core.store.state.UserGroups;
import org.deskfarm.core.store.tags.NamedFiles.Folder;
import org.deskfarm.core.store.tags.NamedFiles.Named;
import org.deskfarm.format.Digests;
import org.deskfarm.format.wire.Grant;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.Sharing;
import org.deskfarm.format.wire.Tag;
import org.deskfarm.format.wire.TaggedFile;
import org.jspecify.annotations.Nullable;

/** Works out the tags of some files as they were at one moment, a few at a time. */
final class TagWalk {
  /** So much of a file's reading options is as much work as a chunk. */
  private static final int BYTES_PER_CHUNK = 2_000;

  /** A group may have thousands of members, so only this many tags of a walk list them. */
  private static final int TAGS_PER_GROUP = 8;

  /** An object's tag, serialised, and the number of its file's commit or preparation. */
  record Made(long object, long digest, ByteString tag, long birth) {}

  private final ObjectTable table;
  private final long edition;
  private final UserGroups groups;
  private final Object2IntOpenHashMap<String> groupTags = new Object2IntOpenHashMap<>();
  private final MessageDigest sha256 = Digests.sha256();
  private final Deque<Named> unlinked;
  private final TagRings rings = new TagRings();
  private final LongSet objectless = new LongOpenHashSet();
  private @Nullable Beginning current;

  /** A commit's files must all be there, or none. */
  TagWalk(Catalogue catalogue, Deque<Named> files) {
    table = catalogue.objects;
    edition = catalogue.holdings.eras.edition();
    groups = catalogue.names.groups;
    unlinked = files;
  }

  static TagWalk ofAll(Catalogue catalogue) {
    return new TagWalk(catalogue, NamedFiles.all(catalogue.names, _ -> true));
  }

  boolean done() {
    return unlinked.isEmpty() && rings.isEmpty() && current == null;
  }

  /** The ids of the tags so far that have no object. */
  LongSet objectless() {
    return objectless;
  }

  /** Goes on by about so many chunks. */
  void step(int chunks, Consumer<Made> made) {
    for (int left = chunks; left > 0 && !done(); ) {
      left -= 1 + advance(made) / BYTES_PER_CHUNK;
    }
  }

  /** Returns how many bytes it read, apart from a chunk's. */
  private int advance(Consumer<Made> made) {
    Named named = unlinked.poll();
    if (named != null) {
      rings.add(named);
      return named.file().packed().headBytes();
    } else if (rings.placeAnEmptyFile()) {
      return 0;
    }
    Beginning beginning = current == null ? new Beginning(rings.take()) : current;
    int bytes = beginning.advance(made);
    current = beginning.done() ? null : beginning;
    return bytes;
  }

  /** The tags of an object in which files begin, and of the first one's other chunks. */
  private final class Beginning {
    private final TagRings.Link link;
    private final Tag.Builder tag = Tag.newBuilder();
    private final SameReadings readings = new SameReadings();
    private final Set<Folder> described = new HashSet<>();
    private final Inode file;
    private final PackedManifest own;
    private final @Nullable PackedManifest text;

    /** Those of its unpacked text follow its own. */
    private int nextChunk;

    Beginning(TagRings.Link link) {
      this.link = link;
      file = link.files().getFirst().file();
      own = file.packed();
      text = own.unpacked();
      tag.setCommit(link.commit()).setNext(link.next());
      if (own.chunkCount() == 0) {
        tag.setObjectless(link.object());
        objectless.add(link.object());
      }
    }

    boolean done() {
      return nextChunk == Math.max(1, own.chunkCount()) + (text == null ? 0 : text.chunkCount());
    }

    int advance(Consumer<Made> made) {
      if (nextChunk > 0) {
        var later = Tag.newBuilder().setFirst(own.object(0));
        if (text != null && nextChunk >= own.chunkCount()) {
          later.setUnpacked(true).setChunk(text.chunk(nextChunk - own.chunkCount()));
        } else {
          later.setChunk(own.chunk(nextChunk));
        }
        made.accept(finish(later.getChunk().getObject().getId(), later));
        return 0;
      }
      Named named = link.files().get(tag.getFilesCount());
      tag.addFiles(readings.fold(describe(named)));
      addGroups(named.sharing());
      Folder folder = named.folder();
      for (; folder.parent != null && described.add(folder); folder = folder.parent) {
        tag.addFolders(folder.describe());
        addGroups(folder.sharing());
      }
      if (tag.getFilesCount() == link.files().size()) {
        made.accept(finish(link.object(), tag));
      }
      return named.file().packed().headBytes();
    }

    private void addGroups(Sharing sharing) {
      if (sharing.equals(NamedFiles.OPEN)) {
        return;
      }
      Stream.concat(
              sharing.getGrantsList().stream().map(Grant::getPrincipal),
              sharing.getInputReadersList().stream()
                  .flatMap(set -> set.getPrincipalsList().stream()))
          .filter(Principals::isGroup)
          .map(Principals::name)
          .filter(groups::has)
          .filter(
              name -> tag.getGroupsList().stream().noneMatch(group -> group.getName().equals(name)))
          .forEachOrdered(
              name -> {
                if (groupTags.addTo(name, 1) < TAGS_PER_GROUP) {
                  tag.addGroups(groups.get(name));
                }
              });
    }

    /** The digest is in the clear, so the key goes into it, or a holder could test guesses. */
    private Made finish(long object, Tag.Builder finished) {
      nextChunk++;
      if (file.preparation != 0) {
        finished.setPrepared(file.birth == 0).setCommit(link.commit());
      }
      ByteString bytes = finished.build().toByteString();
      sha256.update(tag.getFiles(0).getManifest().getKey().asReadOnlyByteBuffer());
      sha256.update(bytes.asReadOnlyByteBuffer());
      long digest = ByteBuffer.wrap(sha256.digest()).getLong() ^ edition;
      return new Made(object, digest, bytes, Math.max(file.birth, file.preparation));
    }
  }

  private TaggedFile describe(Named named) {
    PackedManifest packed = named.file().packed();
    Manifest.Builder manifest = packed.headAsCommitted();
    var file = TaggedFile.newBuilder();
    if (packed.chunkCount() > 0) {
      manifest.addChunks(packed.chunk(0));
      file.setOutput(isOutput(packed.object(0), named.folder().node));
    }
    PackedManifest text = packed.unpacked();
    if (text != null) {
      manifest.setUnpacked(text.head());
    }
    if (!named.sharing().equals(NamedFiles.OPEN)) {
      file.setSharing(named.sharing());
    }
    return file.setName(named.name())
        .setParent(named.folder().id())
        .setOwner(named.file().owner)
        .setPayer(named.file().payer.equals(named.file().owner) ? "" : named.file().payer)
        .setOnlyInSnapshot(named.file().onlyInSnapshots)
        .setUnnumbered(named.file().birth == 0 && named.file().preparation == 0)
        .setCreatedMillis(named.file().createdMillis)
        .setManifest(manifest)
        .build();
  }

  /** The table learns of a large commit a batch at a time. */
  private boolean isOutput(long object, Inode folder) {
    ObjectPurpose kind = table.contains(object) ? table.kind(object) : ObjectPurpose.UNCOMMITTED;
    return kind == ObjectPurpose.OUTPUT
        || (kind == ObjectPurpose.UNCOMMITTED && folder.origin != null);
  }
}
