package org.deskfarm.peer.tasks;

import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.env.Requests;
import org.deskfarm.engine.worker.Workers;
import org.deskfarm.format.wire.Contact;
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

  /** A name in the scratch space that this process has not used. */
  Path newFolder(String kind) {
    return scratch.resolve(kind + "-" + FOLDERS.incrementAndGet());
  }
}
