package org.deskfarm.peer.tasks;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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
    List<ObjectSlice> pieces = chunks.map(ObjectSlice::of).distinct().toList();
    return withSections(fetchPieces(pieces, recipes, folder, progress));
  }

  /** A worker tells the pieces of one object apart by them. */
  static List<Extent> withSections(Map<ObjectSlice, Extent> found) {
    return found.entrySet().stream()
        .map(piece -> piece.getValue().toBuilder().setSection(piece.getKey().first()).build())
        .toList();
  }

  /** The same piece of each of any stored objects. */
  List<Extent> fetch(
      List<Long> objects,
      Function<Long, ObjectSlice> pieceOf,
      Locations recipes,
      Path folder,
      LongConsumer progress)
      throws IOException, InterruptedException, OutOfReach {
    return new ArrayList<>(
        fetchPieces(objects.stream().map(pieceOf).toList(), recipes, folder, progress).values());
  }

  private Map<ObjectSlice, Extent> fetchPieces(
      List<ObjectSlice> pieces, Locations recipes, Path folder, LongConsumer progress)
      throws IOException, InterruptedException, OutOfReach {
    List<ObjectSlice> lacking = pieces;
    Map<ObjectSlice, Extent> extents = new LinkedHashMap<>();
    var tries = new FetchTries(pieces.size(), millis());
    for (Locations known = recipes; !lacking.isEmpty(); known = Locations.getDefaultInstance()) {
      try {
        Fetched<Extent> fetched =
            transfers.fetchToFiles(lacking, known, _ -> folder.resolve("chunks"), progress);
        extents.putAll(fetched.found());
        lacking = lacking.stream().filter(piece -> !extents.containsKey(piece)).toList();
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
