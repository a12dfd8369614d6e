package org.deskfarm.core.store.state;

import static org.deskfarm.format.wire.Refusal.Reason.INVALID;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.deskfarm.core.env.Refused;
import org.deskfarm.format.wire.BeginPut;
import org.deskfarm.format.wire.CommitPut;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.PutChunk;
import org.deskfarm.format.wire.PutFile;
import org.deskfarm.format.wire.TextOptions;
import org.jspecify.annotations.Nullable;

/** A put that isn't committed yet, and the chunks that have arrived. */
public final class Put {
  private static final Comparator<PutChunk> BY_POSITION =
      Comparator.comparingInt(PutChunk::getFile)
          .thenComparing(PutChunk::getUnpacked)
          .thenComparingLong(chunk -> chunk.getChunk().getOffset());

  final String owner;

  /** With its path tidied. */
  public final BeginPut request;

  /** Without their copies, which the object table follows. Each has one hold. */
  public final TreeSet<PutChunk> chunks = new TreeSet<>(BY_POSITION);

  /** The parts of its commit so far, serialised, which takes a third of the memory. */
  public final List<ByteString> parts = new ArrayList<>();

  int lease;
  long heard;

  /** Another put committed to the same name first. */
  boolean beaten;

  Put(String owner, BeginPut request) {
    this.owner = owner;
    this.request = request;
  }

  public static long id(PutChunk chunk) {
    return chunk.getChunk().getObject().getId();
  }

  public String path() {
    return request.getPath();
  }

  static TextOptions reading(PutFile file, CommitPut commit) {
    return file.hasReading() ? file.getReading() : commit.getReading();
  }

  long footprint() {
    return (long) chunks.size() * Footprint.ARRIVED_CHUNK
        + Footprint.ofMessage(request.getSerializedSize())
        + Footprint.ofName(parts.stream().mapToLong(ByteString::size).sum());
  }

  /** The earlier parts of a commit, and then itself. Each is parsed only when it is needed. */
  public Stream<CommitPut> partsOf(CommitPut last) {
    return Stream.concat(parts.stream().map(Put::parse), Stream.of(last));
  }

  CommitPut whole(CommitPut last) {
    var whole = CommitPut.newBuilder();
    partsOf(last).forEach(part -> whole.clearReading().mergeFrom(part));
    return whole.build();
  }

  private static CommitPut parse(ByteString part) {
    try {
      return CommitPut.parseFrom(part);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("a put's names were damaged in memory", e);
    }
  }

  /** The chunk that has arrived for the same position, if any. */
  @Nullable PutChunk at(PutChunk position) {
    return chunks.contains(position) ? chunks.floor(position) : null;
  }

  /** The file or folder that the put makes. Refuses bad names, and chunks that don't tile. */
  Inode assemble(CommitPut commit, String owner, long date) {
    List<PutFile> files = commit.getFilesList();
    if (files.size() + commit.getEmptyFoldersCount() > Paths.FILES_PER_PUT) {
      throw new Refused(INVALID, "one put can't hold more than " + Paths.FILES_PER_PUT + " files");
    }
    if (!chunks.isEmpty() && chunks.last().getFile() >= files.size()) {
      throw new Refused(INVALID, "the put of " + path() + " has chunks that belong to no file");
    }
    if (files.size() == 1
        && files.getFirst().getName().isEmpty()
        && commit.getEmptyFoldersCount() == 0) {
      return file(0, commit, owner, date);
    }
    Inode folder = Inode.folder(owner, date);
    for (int i = 0; i < files.size(); i++) {
      attach(folder, files.get(i).getName(), file(i, commit, owner, date));
    }
    for (String name : commit.getEmptyFoldersList()) {
      if (!name.isEmpty()) {
        attach(folder, name, Inode.folder(owner, date));
      }
    }
    return folder;
  }

  private Inode file(int number, CommitPut commit, String owner, long date) {
    PutFile file = commit.getFiles(number);
    int source = file.hasColumnsOf() ? file.getColumnsOf() : number;
    if (source < 0 || source > number) {
      throw new Refused(INVALID, "the put of " + path() + " takes columns from no earlier file");
    }
    Manifest.Builder manifest = manifest(number, file, commit);
    return Inode.file(
            owner, date, manifest.setColumns(commit.getFiles(source).getColumns()).build())
        .countColumns(file.hasColumns());
  }

  private void attach(Inode folder, String name, Inode node) {
    String path = Paths.tidy(Paths.join(path(), name));
    if (!folder.vacant(Paths.names(name))) {
      throw new Refused(INVALID, path + " clashes with another name in the same put");
    }
    folder.attach(Paths.names(name), node, node.owner, node.createdMillis);
  }

  /** Whether it is of an unpacked copy that the client gave up. */
  static boolean isAbandoned(PutChunk chunk, CommitPut commit) {
    return chunk.getUnpacked() && commit.getFiles(chunk.getFile()).getUnpackedSize() == 0;
  }

  private Manifest.Builder manifest(int number, PutFile named, CommitPut commit) {
    PutFile file =
        commit.hasReading() ? named.toBuilder().setReading(reading(named, commit)).build() : named;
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
