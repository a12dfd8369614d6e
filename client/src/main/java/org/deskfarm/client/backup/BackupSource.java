package org.deskfarm.client.backup;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.List;
import org.deskfarm.core.store.state.Eras;
import org.deskfarm.format.wire.BackupNote;
import org.deskfarm.format.wire.Era;
import org.deskfarm.format.wire.ObjectRef;
import org.jspecify.annotations.Nullable;

/** What a backup asks of a cluster. */
interface BackupSource {
  /**
   * {@code recovered} says whether the catalogue ever was, and {@code restoring} whether a restore
   * is unfinished.
   */
  record History(Eras eras, boolean recovered, boolean restoring) {
    /** Whether it is certain that no commit of then has been lost. */
    boolean includes(Era then) {
      return then.getMark() == 0 ? !recovered : !eras.isForeign(then);
    }
  }

  /** {@code serial} says which erasures the moment has had. */
  record Taken(Moment moment, History history, long serial) {}

  /** So that erasures can list the folder. */
  void note(BackupNote note) throws IOException, InterruptedException;

  Taken take() throws IOException, InterruptedException;

  /** Those of these objects that the catalogue still has. */
  List<ObjectRef> known(Collection<Long> ids) throws IOException, InterruptedException;

  /** Null if no copy that passes the check can be had now. */
  @Nullable ByteBuffer fetch(ObjectRef object, ChunkCheck check, boolean patiently)
      throws IOException, InterruptedException;
}
