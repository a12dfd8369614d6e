package org.deskfarm.peer.tasks;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongConsumer;
import org.deskfarm.core.env.Requests;
import org.deskfarm.core.transfer.LargeShipments;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.object.ObjectIndex;
import org.deskfarm.format.text.Cut;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Extent;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.ShippedFile;
import org.deskfarm.format.wire.StartAttempt;
import org.deskfarm.peer.disk.ShippedCopies;
import org.deskfarm.transfer.Bytes;
import org.deskfarm.transfer.Transfers;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a job's {@link LargeShipments} local: from what this PC has kept, or else from the
 * neighbour that the leader names, or else from their holders.
 */
final class ShipmentFetcher {
  private static final Logger log = LoggerFactory.getLogger(ShipmentFetcher.class);

  /** The neighbour may be waiting for the same chunk. */
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  private static final Duration PAUSE = Duration.ofMillis(100);

  private final Tools tools;
  private final Transfers transfers;
  private final ShippedCopies kept;
  private final Path folder;
  private final LongConsumer progress;
  private @Nullable Contact neighbour;
  private int fromNeighbour;
  private int fromHolders;

  ShipmentFetcher(Tools tools, Path folder, LongConsumer progress) {
    this.tools = tools;
    transfers = tools.transfers();
    kept = tools.storage().shippedCopies();
    this.folder = folder;
    this.progress = progress;
  }

  /** By object. It leaves out those that this PC is a holder of, and any that are out of reach. */
  Map<Long, Extent> fetch(StartAttempt order) throws IOException, InterruptedException {
    neighbour = order.hasShipper() ? order.getShipper() : null;
    Map<Long, Extent> extents = new LinkedHashMap<>();
    for (ShippedFile file : order.getTask().getShippedList()) {
      for (Chunk chunk : file.getManifest().getChunksList()) {
        long id = chunk.getObject().getId();
        if (LargeShipments.include(file)
            && !extents.containsKey(id)
            && !tools.storage().holds(id)) {
          Path copy = folder.resolve(ObjectIds.name(id));
          Extent extent = takeKept(id, copy);
          if (extent == null && download(chunk.getObject(), copy)) {
            kept.keep(id, copy);
            extent = extentOf(id, copy);
          }
          if (extent != null) {
            extents.put(id, extent);
          }
        }
      }
    }
    if (!extents.isEmpty()) {
      log.info(
          "Job {}: {} shipped chunks were kept here, {} came from a neighbour and {} from holders",
          order.getTask().getJob(),
          extents.size() - fromNeighbour - fromHolders,
          fromNeighbour,
          fromHolders);
    }
    return extents;
  }

  /** The job's own link outlasts the kept one. */
  private @Nullable Extent takeKept(long id, Path copy) {
    Path file = kept.find(id);
    try {
      Files.deleteIfExists(copy);
      return file == null ? null : extentOf(id, Files.createLink(copy, file));
    } catch (IOException goneOrDamaged) {
      kept.drop(id);
      return null;
    }
  }

  private boolean download(ObjectRef object, Path copy) throws IOException, InterruptedException {
    tools.storage().requireRoom(object.getSize());
    Bytes.Receiver<Path> receiver = bytes -> write(bytes, copy);
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    for (Contact from = neighbour; from != null; Thread.sleep(PAUSE)) {
      if (transfers.fetchWholeFrom(from, object, receiver) != null) {
        fromNeighbour++;
        return true;
      } else if (System.nanoTime() - deadline > 0 || transfers.isSuspect(from.getName())) {
        break;
      }
    }
    neighbour = null;
    try {
      boolean fetched = transfers.fetchWhole(object, receiver) != null;
      fromHolders += fetched ? 1 : 0;
      return fetched;
    } catch (Requests.Unreachable noLeader) {
      return false;
    }
  }

  private Path write(Bytes bytes, Path copy) throws IOException, InterruptedException {
    Files.deleteIfExists(copy);
    try (FileChannel file = FileChannel.open(copy, CREATE_NEW, WRITE)) {
      bytes
          .countedBy(progress)
          .writeTo(
              block -> {
                while (block.hasRemaining()) {
                  file.write(block);
                }
              });
    }
    return copy;
  }

  private static Extent extentOf(long id, Path copy) throws IOException {
    return ObjectIndex.extent(id, copy, Cut.HEAD_SECTION, 2);
  }
}
