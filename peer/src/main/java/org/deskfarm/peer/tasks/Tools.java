package org.deskfarm.peer.tasks;

import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.env.Requests;
import org.deskfarm.engine.worker.Workers;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Task;
import org.deskfarm.peer.disk.PeerStorage;
import org.deskfarm.transfer.Transfers;

/**
 * What a peer lends to its tasks.
 *
 * @param scratch an absolute path on the same disk as the stored objects
 * @param restoreModes undoes what a job may have done to the modes of the peer's files
 */
public record Tools(
    Contact self,
    Loop loop,
    Requests requests,
    Transfers transfers,
    PeerStorage storage,
    Workers workers,
    PieceMemory pieceMemory,
    Path scratch,
    Runnable restoreModes) {
  private static final AtomicLong FOLDERS = new AtomicLong();

  ChunkFetcher chunks() {
    return new ChunkFetcher(transfers);
  }

  /** The part of a scratch space with encrypted objects, which any user's tasks may read. */
  public static Path sealedPart(Path scratch) {
    return scratch.resolve("sealed");
  }

  /** A name there that this process has not used. */
  Path newFolder(String kind) {
    return sealedPart(scratch).resolve(kind + "-" + FOLDERS.incrementAndGet());
  }

  /** The task's has a short name, since TMPDIR lies under it. */
  AttemptFolders newAttemptFolders(Task task) {
    return new AttemptFolders(
        newFolder("attempt"),
        workers.partOf(scratch, task).resolve("a" + FOLDERS.incrementAndGet()));
  }
}
