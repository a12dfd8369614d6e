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
 */
public record Tools(
    Contact self,
    Loop loop,
    Requests requests,
    Transfers transfers,
    PeerStorage storage,
    Workers workers,
    PieceMemory pieceMemory,
    Path scratch) {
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

  /** The same in the part where this task can write. It is short, since TMPDIR lies under it. */
  Path newAttemptFolder(Task task) {
    return workers.partOf(scratch, task).resolve("a" + FOLDERS.incrementAndGet());
  }
}
