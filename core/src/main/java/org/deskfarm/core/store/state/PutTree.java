package org.deskfarm.core.store.state;

import static org.deskfarm.format.wire.Refusal.Reason.INVALID;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableSet;
import org.deskfarm.core.env.Refused;
import org.deskfarm.format.wire.BeginPut;
import org.deskfarm.format.wire.CommitPut;
import org.deskfarm.format.wire.ListedDay;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.PutChunk;
import org.deskfarm.format.wire.PutFile;
import org.deskfarm.format.wire.StampedFile;

/**
 * The file or folder that a put makes. It grows with each part of the commit, so that no step stops
 * a seat for long. It refuses bad names and chunks that don't tile, and is then of no use.
 */
final class PutTree {
  private final BeginPut request;
  private final NavigableSet<PutChunk> chunks;
  private Inode top = Inode.folder(Inode.SHARED, 0);

  // By the files' numbers.
  private final List<ByteString> columns = new ArrayList<>();
  private final BitSet unpacked = new BitSet();

  private final BitSet leftOut = new BitSet();
  private int names;

  // Of a merge.
  final List<StampedFile> removed = new ArrayList<>();
  final List<StampedFile> kept = new ArrayList<>();
  final List<ListedDay> days = new ArrayList<>();

  PutTree(BeginPut request, NavigableSet<PutChunk> chunks) {
    this.request = request;
    this.chunks = chunks;
  }

  void add(CommitPut part) {
    names += part.getFilesCount() + part.getEmptyFoldersCount();
    if (names > Paths.FILES_PER_PUT) {
      throw new Refused(INVALID, "one put can't hold more than " + Paths.FILES_PER_PUT + " files");
    }
    if (!part.getPart()
        && !chunks.isEmpty()
        && chunks.last().getFile() >= columns.size() + part.getFilesCount()) {
      throw new Refused(INVALID, "the put of " + path() + " has chunks that belong to no file");
    }
    for (PutFile file : part.getFilesList()) {
      if (file.getLeftOut()) {
        leftOut.set(columns.size());
        columns.add(ByteString.EMPTY);
      } else if (names == 1 && !part.getPart() && file.getName().isEmpty() && !request.getMerge()) {
        top = file(file, part);
      } else {
        attach(file.getName(), file(file, part));
      }
    }
    removed.addAll(part.getRemovedList());
    kept.addAll(part.getKeptList());
    days.addAll(part.getDaysList());
    for (String name : part.getEmptyFoldersList()) {
      if (!name.isEmpty()) {
        attach(name, Inode.folder(Inode.SHARED, 0));
      }
    }
  }

  /** It has yet to be {@linkplain Inode#draftedAs given an owner and a date}. */
  Inode top() {
    return top;
  }

  /** Whether it is of a file or an unpacked copy that the client gave up. */
  boolean isAbandoned(PutChunk chunk) {
    return leftOut.get(chunk.getFile()) || (chunk.getUnpacked() && !unpacked.get(chunk.getFile()));
  }

  private String path() {
    return request.getPath();
  }

  private Inode file(PutFile file, CommitPut part) {
    int number = columns.size();
    columns.add(file.getColumns());
    unpacked.set(number, file.getUnpackedSize() != 0);
    int source = file.hasColumnsOf() ? file.getColumnsOf() : number;
    if (source < 0 || source > number) {
      throw new Refused(INVALID, "the put of " + path() + " takes columns from no earlier file");
    }
    Manifest manifest = manifest(number, file, part).setColumns(columns.get(source)).build();
    Inode node = Inode.file(Inode.SHARED, 0, manifest).countColumns(file.hasColumns());
    node.stamp = file.getStamp();
    node.place = file.getPlace();
    return node;
  }

  private void attach(String name, Inode node) {
    String path = Paths.tidy(Paths.join(path(), name));
    if (!top.vacant(Paths.names(name))) {
      throw new Refused(INVALID, path + " clashes with another name in the same put");
    }
    top.attach(Paths.names(name), node, Inode.SHARED, 0);
  }

  private Manifest.Builder manifest(int number, PutFile named, CommitPut commit) {
    PutFile file =
        commit.hasReading()
            ? named.toBuilder().setReading(Put.reading(named, commit)).build()
            : named;
    Manifest.Builder manifest =
        manifest(file, file.getSize(), start(number, false), start(number, true));
    if (file.getUnpackedSize() != 0) {
      manifest.setUnpacked(
          manifest(file, file.getUnpackedSize(), start(number, true), start(number + 1, false)));
    }
    manifest.setTailOffset(Math.max(0, file.getTailOffset()));
    return manifest.setIndivisible(file.getIndivisible());
  }

  private Manifest.Builder manifest(PutFile file, long size, PutChunk from, PutChunk to) {
    var manifest = Manifest.newBuilder().setKey(request.getKey()).setSize(size);
    long end = 0;
    for (PutChunk arrived : chunks.subSet(from, to)) {
      if (arrived.getChunk().getOffset() != end) {
        throw untiled(file, end);
      }
      end += arrived.getChunk().getLength();
      manifest.addChunks(arrived.getChunk());
    }
    if (end != size) {
      throw untiled(file, end);
    }
    if (file.hasReading()) {
      manifest.setReading(file.getReading());
    }
    return file.hasSummary() ? manifest.setSummary(file.getSummary()) : manifest;
  }

  private Refused untiled(PutFile file, long offset) {
    return new Refused(
        INVALID,
        "the chunks of " + Paths.join(path(), file.getName()) + " don't fit it at byte " + offset);
  }

  private static PutChunk start(int file, boolean unpacked) {
    return PutChunk.newBuilder().setFile(file).setUnpacked(unpacked).build();
  }
}
