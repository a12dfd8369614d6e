package org.deskfarm.peer.tasks;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.deskfarm.core.env.Requests;
import org.deskfarm.core.transfer.FetchTries;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.Extent;
import org.deskfarm.format.wire.Locations;
import org.deskfarm.transfer.Fetched;
import org.deskfarm.transfer.ObjectSlice;
import org.deskfarm.transfer.Transfers;

/** Makes a task's chunks of input or code local. */
final class ChunkFetcher {
  /** Nothing is wrong with the task: the leader will hand it out again when it can be read. */
  static final class OutOfReach extends Exception {}

  private final Transfers transfers;

  ChunkFetcher(Transfers transfers) {
    this.transfers = transfers;
  }

  List<Extent> fetch(Stream<Chunk> chunks, Locations recipes, Path folder, LongConsumer progress)
      throws IOException, InterruptedException, OutOfReach {
    List<Long> objects = chunks.map(chunk -> chunk.getObject().getId()).distinct().toList();
    return fetch(objects, ObjectSlice::ofChunk, recipes, folder, progress);
  }

  /** The same piece of each of any stored objects. */
  List<Extent> fetch(
      List<Long> objects,
      Function<Long, ObjectSlice> pieceOf,
      Locations recipes,
      Path folder,
      LongConsumer progress)
      throws IOException, InterruptedException, OutOfReach {
    List<Long> lacking = objects;
    List<Extent> extents = new ArrayList<>();
    var tries = new FetchTries(objects.size(), millis());
    for (Locations known = recipes; !lacking.isEmpty(); known = Locations.getDefaultInstance()) {
      try {
        Fetched<Extent> fetched =
            transfers.fetchToFiles(
                lacking.stream().map(pieceOf).toList(),
                known,
                _ -> folder.resolve("chunks"),
                progress);
        extents.addAll(fetched.found().values());
        lacking = fetched.missing();
      } catch (Requests.Unreachable noLeader) {
        throw new OutOfReach();
      }
      if (!lacking.isEmpty()) {
        if (!tries.again(lacking.size(), millis())) {
          throw new OutOfReach();
        }
        Thread.sleep(FetchTries.PAUSE_MILLIS);
      }
    }
    return extents;
  }

  private static long millis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }
}
