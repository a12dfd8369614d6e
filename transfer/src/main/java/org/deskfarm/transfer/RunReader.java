package org.deskfarm.transfer;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.deskfarm.format.object.DamagedObjectException;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Extent;
import org.jspecify.annotations.Nullable;

/**
 * Brings pieces of sorted runs into scratch files, from the holders that its caller chooses.
 * Several threads may read at once. Interrupting one of them closes the files.
 */
public final class RunReader implements Closeable {
  /** Files that don't take room on the disk. */
  public interface Memory {
    Memory NONE = (_, _) -> null;

    /** The file to append a piece to, or null if it must go to the disk. */
    @Nullable Path take(ObjectSlice piece, long length);
  }

  private final Holders holders;
  private final ScratchDestination files;

  RunReader(Holders holders, Function<ObjectSlice, Path> fileOf, Memory memory) {
    this.holders = holders;
    files = new ScratchDestination(fileOf, memory, holders.local());
  }

  /**
   * Pieces of objects that this peer holds are left where they are.
   *
   * @param arrived hears of each object of which all pieces are here
   * @throws BulkStream.Broken if the holder fails; any other exception is this peer's own fault
   */
  public void read(
      Contact holder,
      Map<Long, List<ObjectSlice>> wanted,
      LongConsumer progress,
      BiConsumer<Long, Map<ObjectSlice, Extent>> arrived)
      throws IOException, InterruptedException {
    Map<Long, List<ObjectSlice>> remote = new LinkedHashMap<>();
    for (Map.Entry<Long, List<ObjectSlice>> object : wanted.entrySet()) {
      Map<ObjectSlice, Extent> local = files.local(object.getKey(), object.getValue());
      if (!local.isEmpty()) {
        arrived.accept(object.getKey(), local);
      } else if (!holders.isSelf(holder)) {
        remote.put(object.getKey(), object.getValue());
      }
    }
    try {
      new HolderRead<>(holders, holder, files, progress).run(remote, false, arrived);
    } catch (DamagedObjectException e) {
      holders.reportDamage(holder, e);
    }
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
}
