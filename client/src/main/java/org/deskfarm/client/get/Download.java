package org.deskfarm.client.get;

import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.deskfarm.client.Crew;
import org.deskfarm.client.Progress;
import org.deskfarm.core.store.state.Paths;
import org.deskfarm.format.object.SectionReader;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.OpenedFiles;
import org.deskfarm.transfer.ObjectSlice;
import org.deskfarm.transfer.Transfers;

/** Reads stored files, several chunks at once, in bounded memory. */
public final class Download {
  /** Stored bytes in flight: enough to keep a port, or a dozen cores, busy. */
  private static final int BUDGET = Crew.transferBudget() / 4;

  /** Where in a local file a stored file goes. */
  private record Target(Path path, long start) {}

  private final Transfers transfers;

  public Download(Transfers transfers) {
    this.transfers = transfers;
  }

  /** Copies a file or a folder. */
  public Copied toTree(OpenedFiles opened, Path local, Progress progress)
      throws IOException, InterruptedException {
    requireBytes(opened.getFilesList());
    int depth = Paths.names(opened.getBase()).size();
    try (var draft = new Draft(local)) {
      if (opened.getFolder()) {
        draft.makeFolder(draft.path());
      }
      for (String folder : opened.getEmptyFoldersList()) {
        draft.makeFolder(below(draft.path(), folder, depth));
      }
      List<Target> targets = new ArrayList<>();
      for (NamedFile file : opened.getFilesList()) {
        targets.add(new Target(draft.makeFile(below(draft.path(), file.getPath(), depth)), 0));
      }
      write(opened.getFilesList(), targets, progress);
      boolean noted = true;
      for (int file = 0; file < targets.size(); file++) {
        Manifest manifest = opened.getFiles(file).getManifest();
        if (manifest.hasReading()) {
          noted &= ReadingNote.write(targets.get(file).path(), manifest.getReading());
        }
      }
      draft.publish();
      return new Copied(opened.getFilesList(), noted);
    }
  }

  /** Joins files into one local file, after a header. */
  public void toFile(List<NamedFile> files, Path local, byte[] header, Progress progress)
      throws IOException, InterruptedException {
    requireBytes(files);
    try (var draft = new Draft(local)) {
      join(files, draft.makeFile(draft.path()), header, progress);
      draft.publish();
    }
  }

  /** Fills an empty file with a header and then these. */
  void join(List<NamedFile> files, Path empty, byte[] header, Progress progress)
      throws IOException, InterruptedException {
    Files.write(empty, header, WRITE, DSYNC);
    List<Target> targets = new ArrayList<>();
    long start = header.length;
    for (NamedFile file : files) {
      targets.add(new Target(empty, start));
      start += file.getManifest().getSize();
    }
    write(files, targets, progress);
  }

  /** Fetches ahead, and writes in order. */
  public void toStream(List<NamedFile> files, OutputStream stream)
      throws IOException, InterruptedException {
    requireBytes(files);
    try (var writer = new OrderedWriter(stream, BUDGET / 2)) {
      for (ChunkBatch batch : ChunkBatch.of(files)) {
        writer.add(
            batch.storedBytes(),
            () -> {
              SealedChunks chunks = batch.fetch(transfers);
              return out -> {
                for (ChunkBatch.Part part : batch.parts()) {
                  chunks.unseal(part, out);
                }
              };
            });
      }
      writer.finish();
    }
  }

  /** The same files, of which any part of a table has its dead rows at hand. */
  public List<NamedFile> withVectors(List<NamedFile> files)
      throws IOException, InterruptedException {
    Map<ObjectSlice, ByteBuffer> found = ChunkBatch.vectorsOf(files, transfers);
    if (found.isEmpty()) {
      return files;
    }
    List<NamedFile> ready = new ArrayList<>();
    for (NamedFile file : files) {
      NamedFile.Builder each = file.toBuilder();
      if (file.getManifest().hasDeadRows()) {
        Chunk vector = file.getManifest().getDeadRows().getVector();
        ByteBuffer sealed = requireNonNull(found.get(ObjectSlice.of(vector)));
        each.getManifestBuilder()
            .getDeadRowsBuilder()
            .setFetched(
                ByteString.copyFrom(
                    SectionReader.ofChunk(vector, ByteString.EMPTY, vector.getOnlySection(), sealed)
                        .readAll()));
      }
      ready.add(each.build());
    }
    return ready;
  }

  /** A table's files also hold the rows that were deleted. */
  private static void requireBytes(List<NamedFile> files) throws IOException {
    for (NamedFile file : files) {
      if (file.getManifest().getTable().hasHead()) {
        throw new IOException(
            Paths.parent(file.getPath())
                + " is a table, which has rows and no files; read it with `get --table` or `sql`,"
                + " or ship it as table:");
      }
    }
  }

  /** Whether the key of one of these small files opens another, as it could before 0.5.0. */
  public boolean anySharesItsKey(List<NamedFile> files) throws IOException, InterruptedException {
    for (ChunkBatch batch : ChunkBatch.of(files)) {
      SealedChunks chunks = batch.fetch(transfers);
      for (ChunkBatch.Part part : batch.parts()) {
        if (chunks.opensOthers(part)) {
          return true;
        }
      }
    }
    return false;
  }

  private void write(List<NamedFile> files, List<Target> targets, Progress progress)
      throws IOException, InterruptedException {
    long total = files.stream().mapToLong(file -> file.getManifest().getSize()).sum();
    var done = new AtomicLong();
    try (var syncs = new Crew(Crew.MOST_TASKS);
        var crew = Crew.ofTransfer(BUDGET)) {
      for (ChunkBatch batch : ChunkBatch.of(files)) {
        crew.start(
            batch.storedBytes(),
            () -> {
              SealedChunks chunks = batch.fetch(transfers);
              for (ChunkBatch.Part part : batch.parts()) {
                write(chunks, part, targets.get(part.number()), syncs);
                progress.update(done.addAndGet(part.chunk().getLength()), total);
              }
            });
      }
      crew.finish();
      syncs.finish();
    }
  }

  /** Leaves the file to {@code syncs}, so that the disk works while the network does. */
  private static void write(SealedChunks chunks, ChunkBatch.Part part, Target target, Crew syncs)
      throws IOException, InterruptedException {
    FileChannel file = FileChannel.open(target.path(), WRITE);
    try {
      file.position(target.start() + part.chunk().getOffset());
      chunks.unseal(part, Channels.newOutputStream(file));
      syncs.start(
          1,
          () -> {
            try (file) {
              file.force(false);
            }
          });
    } catch (IOException | InterruptedException | RuntimeException e) {
      file.close();
      throw e;
    }
  }

  /** The local path of a stored one, whose first {@code depth} names the root stands for. */
  public static Path below(Path root, String stored, int depth) throws IOException {
    Path path = root;
    List<String> names = Paths.names(stored);
    for (String name : names.subList(depth, names.size())) {
      // Windows reads a backslash or a colon as a way to somewhere else.
      Path child = path.resolve(name).normalize();
      if (!path.equals(child.getParent())) {
        throw new IOException(stored + " has a name that this PC can't give to a file");
      }
      path = child;
    }
    return path;
  }
}
