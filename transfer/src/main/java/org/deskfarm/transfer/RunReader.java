package org.deskfarm.transfer;

import static java.util.Objects.requireNonNull;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import org.deskfarm.format.object.DamagedObjectException;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Extent;
import org.deskfarm.format.wire.GatheredRuns;
import org.deskfarm.format.wire.ReadGathered;
import org.deskfarm.format.wire.ReadPieces;
import org.deskfarm.format.wire.TransferRequest;
import org.deskfarm.net.BulkStream;
import org.jspecify.annotations.Nullable;

/**
 * Brings pieces of sorted runs into scratch files, from the holders that its caller chooses.
 * Several threads may read at once. Interrupting one of them closes the files.
 */
public final class RunReader implements Closeable {
  /** Files that don't take room on the disk. */
  public interface Memory {
    Memory NONE = (_, _) -> null;

    /** The file to append pieces of a section to, or null if they must go to the disk. */
    @Nullable Path take(int section, long length);
  }

  /** Hears of each run of which all pieces are here and checked. */
  public interface Arrivals {
    /**
     * Is called on the thread that reads.
     *
     * @param run its place among those that were asked for
     * @param pieces in the order of the sections that were asked for. They lack only the digest
     */
    void arrived(int run, List<Extent.Builder> pieces) throws IOException;
  }

  private final Holders holders;
  private final IntFunction<Path> fileOf;
  private final Memory memory;
  private final ScratchFiles files = new ScratchFiles();

  RunReader(Holders holders, IntFunction<Path> fileOf, Memory memory) {
    this.holders = holders;
    this.fileOf = fileOf;
    this.memory = memory;
  }

  /**
   * Reads the same sections of each run. Pieces of runs that this peer holds are left where they
   * are.
   *
   * @throws BulkStream.Broken if the holder fails; any other exception is this peer's own fault
   */
  public void read(
      Contact holder, long[] runs, int[] sections, LongConsumer progress, Arrivals arrivals)
      throws IOException, InterruptedException {
    var request = ReadPieces.newBuilder();
    long[] remote = new long[runs.length];
    int[] places = new int[runs.length];
    int count = 0;
    LocalStore local = holders.local();
    try (LocalStore.Runs held = local == null ? null : local.readRuns(() -> {})) {
      for (int place = 0; place < runs.length; place++) {
        List<Extent.Builder> own = held == null ? null : ownPieces(held, runs[place], sections);
        if (own != null) {
          arrivals.arrived(place, own);
        } else {
          request.addRuns(runs[place]);
          remote[count] = runs[place];
          places[count++] = place;
        }
      }
    }
    if (count == 0 || holders.isSelf(holder)) {
      return;
    }
    for (int section : sections) {
      request.addSections(section);
    }
    try (BulkStream stream =
        holders.open(holder, TransferRequest.newBuilder().setPieces(request))) {
      Arrivals renumbered = (run, pieces) -> arrivals.arrived(places[run], pieces);
      receive(holder, stream, Arrays.copyOf(remote, count), sections, progress, renumbered);
    }
  }

  /**
   * Copies the pieces that another home has gathered of a range. Each arrives checked, and with its
   * digest. What that home lacks, or has damaged, is left out.
   *
   * @throws BulkStream.Broken if the home fails; any other exception is this peer's own fault
   */
  public void copy(
      Contact home, ReadGathered range, int section, LongConsumer progress, Arrivals arrived)
      throws IOException, InterruptedException {
    try (BulkStream stream = holders.open(home, TransferRequest.newBuilder().setGathered(range))) {
      GatheredRuns runs = GatheredRuns.parseFrom(stream.receiveMessage());
      long[] objects = new long[runs.getObjectsCount()];
      Arrays.setAll(objects, runs::getObjects);
      Arrivals arrivals =
          (run, pieces) ->
              arrived.arrived(run, List.of(pieces.getFirst().setDigest(runs.getDigests(run))));
      try (var receiver =
          new PieceReceiver(stream, files, this::place, new int[] {section}, progress, arrivals)) {
        receiver.receive(objects);
      }
    } catch (DamagedObjectException e) {
      // It is no stored copy that the home could check. The rest comes from the runs.
    }
  }

  /** Takes what a {@link PieceSender} sends for these runs and sections. */
  public void receive(
      Contact holder,
      BulkStream stream,
      long[] runs,
      int[] sections,
      LongConsumer progress,
      Arrivals arrivals)
      throws IOException {
    try (var receiver =
        new PieceReceiver(stream, files, this::place, sections, progress, arrivals)) {
      receiver.receive(runs);
    } catch (DamagedObjectException e) {
      stream.close();
      holders.reportDamage(holder, e);
    }
  }

  /** Puts the caller's own bytes among a section's pieces, and returns where. */
  public Extent append(int section, ByteBuffer bytes) throws IOException {
    int length = bytes.remaining();
    Path file = place(section, length);
    long position = files.append(file, length, sink -> sink.accept(bytes));
    return Extent.newBuilder()
        .setFile(file.toString())
        .setPosition(position)
        .setLength(length)
        .build();
  }

  /** No read may be writing to the file. */
  public void delete(Path file) throws IOException {
    files.delete(file);
  }

  /** Files that have been removed are begun afresh. */
  public void forgetRemoved() throws IOException {
    files.forgetRemoved();
  }

  /** Deletes the files. */
  @Override
  public void close() throws IOException {
    files.close();
  }

  private Path place(int section, long length) throws IOException {
    Path inMemory = memory.take(section, length);
    if (inMemory != null) {
      return inMemory;
    }
    LocalStore local = holders.local();
    if (local != null) {
      local.requireRoom(length);
    }
    return fileOf.apply(section);
  }

  private @Nullable List<Extent.Builder> ownPieces(LocalStore.Runs held, long id, int[] sections)
      throws InterruptedException {
    try {
      LocalStore.OpenRun run = held.open(id);
      if (run == null || !run.has(sections)) {
        return null;
      }
      List<Extent.Builder> pieces = new ArrayList<>();
      for (int section : sections) {
        pieces.add(run.index().extent(run.path(), section, 1).toBuilder().setSection(section));
      }
      return pieces;
    } catch (IOException e) {
      requireNonNull(holders.local()).check(id);
      return null;
    }
  }
}
