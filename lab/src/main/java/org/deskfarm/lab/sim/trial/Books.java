package org.deskfarm.lab.sim.trial;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteOrder;
import java.nio.CharBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.deskfarm.core.jobs.state.Tasks;
import org.deskfarm.core.store.state.PackedManifest;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.CoordinatorImage;
import org.deskfarm.format.wire.JobImage;
import org.deskfarm.format.wire.KeptState;
import org.deskfarm.format.wire.NodeFact;
import org.deskfarm.format.wire.QuarantinedPeer;
import org.deskfarm.format.wire.RowPageFact;
import org.deskfarm.format.wire.SeatedPeer;
import org.deskfarm.format.wire.SnapshotHead;
import org.deskfarm.format.wire.StoreFact;
import org.deskfarm.format.wire.StorePart;
import org.deskfarm.format.wire.Winner;

/**
 * What the coordinator believes, read from a snapshot, for the checks to hold against the truth.
 */
final class Books {
  private static final int PAGE_ROWS = 256;
  private static final int BLOCK_ROWS = 16;
  private static final int FIRST_HOLDER = 3;

  /** The chunks of each file at or under each name at the top, in the files' order. */
  final Map<String, List<List<Long>>> files = new TreeMap<>();

  /** The kept states at the top of the tree. */
  final Map<String, KeptState> states = new TreeMap<>();

  final Map<Long, JobImage> jobs = new TreeMap<>();
  final Map<Long, List<String>> holders = new HashMap<>();
  final List<QuarantinedPeer> quarantined;
  final List<String> seated;
  final List<Integer> openLeases = new ArrayList<>();
  final Set<Long> ofUnfinishedPuts = new HashSet<>();
  final long repairBytes;

  Books(List<ByteString> snapshot) {
    try {
      int rest = 1 + SnapshotHead.parseFrom(snapshot.getFirst()).getStoreParts();
      List<StoreFact> facts = new ArrayList<>();
      for (ByteString part : snapshot.subList(1, rest)) {
        facts.addAll(StorePart.parseFrom(part).getFactsList());
      }
      repairBytes = facts.stream().mapToLong(StoreFact::getRepairBytes).sum();
      facts.forEach(fact -> openLeases.addAll(fact.getLeases().getOpenList()));
      ofUnfinishedPuts.addAll(
          objects(
              facts.stream()
                  .filter(StoreFact::hasPutChunk)
                  .map(fact -> fact.getPutChunk().getChunk())));
      readHolders(facts);
      readTree(facts.stream().filter(StoreFact::hasNode).map(StoreFact::getNode).iterator());
      var image =
          CoordinatorImage.parseFrom(ByteString.copyFrom(snapshot.subList(rest, snapshot.size())));
      image.getJobsList().forEach(job -> jobs.put(job.getStatus().getJob(), job));
      quarantined = image.getAccess().getQuarantine().getPeersList();
      seated =
          image.getAccess().getSeatHistory().getPeersList().stream()
              .map(SeatedPeer::getName)
              .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static List<Long> objects(Stream<Chunk> chunks) {
    return chunks.map(chunk -> chunk.getObject().getId()).toList();
  }

  static List<Long> objects(Winner winner) {
    return Tasks.objects(winner.getOutput());
  }

  /** None once the job has ended. */
  List<Winner> winners(long job) {
    return jobs.getOrDefault(job, JobImage.getDefaultInstance()).getWinnersList();
  }

  private void readHolders(List<StoreFact> facts) {
    List<String> peers = new ArrayList<>();
    for (StoreFact fact : facts) {
      if (fact.hasPeer()) {
        peers.add(fact.getPeer().getInfo().getContact().getName());
      } else if (fact.hasRowPage()) {
        readRows(fact.getRowPage(), peers);
      }
    }
  }

  private void readRows(RowPageFact page, List<String> peers) {
    CharBuffer cells =
        page.getCells().asReadOnlyByteBuffer().order(ByteOrder.LITTLE_ENDIAN).asCharBuffer();
    int width = cells.length() / PAGE_ROWS;
    for (int row = 0; row < page.getUsedCount() * BLOCK_ROWS; row++) {
      if ((page.getUsed(row / BLOCK_ROWS) >> (row % BLOCK_ROWS) & 1) != 0) {
        List<String> names = new ArrayList<>();
        for (int cell = FIRST_HOLDER; cell < width && cells.get(row * width + cell) > 0; cell++) {
          names.add(peers.get(cells.get(row * width + cell) - 1));
        }
        holders.put(page.getFirstIds(row / BLOCK_ROWS) + row % BLOCK_ROWS, names);
      }
    }
  }

  private void readTree(Iterator<NodeFact> preorder) throws InvalidProtocolBufferException {
    for (int left = preorder.next().getChildren(); left > 0; left--) {
      NodeFact top = preorder.next();
      files.put("/" + top.getName(), filesOf(top, preorder));
      if (top.hasKeptState()) {
        states.put("/" + top.getName(), KeptState.parseFrom(top.getKeptState()));
      }
    }
  }

  private static List<List<Long>> filesOf(NodeFact node, Iterator<NodeFact> preorder) {
    List<List<Long>> files = new ArrayList<>();
    if (node.hasManifest()) {
      files.add(
          objects(PackedManifest.parse(node.getManifest(), ByteString.EMPTY).chunks().stream()));
    }
    for (int left = node.getChildren(); left > 0; left--) {
      files.addAll(filesOf(preorder.next(), preorder));
    }
    return files;
  }
}
