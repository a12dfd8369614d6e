package org.deskfarm.peer.tasks;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import org.deskfarm.engine.process.Folders;
import org.deskfarm.format.wire.Extent;
import org.deskfarm.format.wire.Locations;
import org.deskfarm.format.wire.Task;
import org.deskfarm.format.wire.TaskName;
import org.jspecify.annotations.Nullable;

/** What a job's attempts on this peer share: its code, and the pieces gathered for its reduces. */
final class JobSpace {
  private final long job;
  private final Tools tools;
  private final Path codeFolder;
  private final ReentrantLock fetchingCode = new ReentrantLock();
  private volatile @Nullable List<Extent> code;
  private @Nullable Gathering gathering;
  private boolean closed;

  JobSpace(long job, Tools tools) {
    this.job = job;
    this.tools = tools;
    codeFolder = tools.newFolder("code");
  }

  List<Extent> code(Task task) throws IOException, InterruptedException, ChunkFetcher.OutOfReach {
    fetchingCode.lockInterruptibly();
    try {
      List<Extent> extents = code;
      if (extents == null) {
        var chunks =
            task.getShippedList().stream().flatMap(f -> f.getManifest().getChunksList().stream());
        extents =
            tools
                .chunks()
                .fetch(
                    chunks,
                    Locations.getDefaultInstance(),
                    Files.createDirectories(codeFolder),
                    _ -> {});
        code = extents;
      }
      return extents;
    } finally {
      fetchingCode.unlock();
    }
  }

  synchronized Gathering gathering() {
    if (gathering == null) {
      gathering =
          new Gathering(job, tools.requests(), tools.transfers(), tools.newFolder("pieces"));
      if (closed) {
        gathering.close();
      }
    }
    return gathering;
  }

  /** A task failed through nobody's fault, so what it read may be damaged: fetch it afresh. */
  void distrust(TaskName task) {
    code = null;
    if (task.hasRange()) {
      gathering().drop(task.getRange());
    }
  }

  synchronized void close() {
    closed = true;
    if (gathering != null) {
      gathering.close();
    }
    Thread.startVirtualThread(() -> Folders.delete(codeFolder));
  }
}
