package org.deskfarm.client.table;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import org.deskfarm.format.declared.ClusterHashes;
import org.deskfarm.format.schema.ChunkRuns;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.format.wire.TableChange;
import org.deskfarm.format.wire.TablePart;
import org.deskfarm.sql.change.Compaction;
import org.jspecify.annotations.Nullable;

/** Chooses what a compaction moves. journal/declared-tables.md has the sums. */
final class Compactor {
  /** A smaller part costs its readers and the seats more than its rows do. */
  private static final long SMALL_BYTES = 4_000_000;

  /** A part that is larger than the whole share waits until so much of it is dead. */
  private static final double MUCH_DEAD = 0.1;

  private Compactor() {}

  /** Null if nothing would gain. */
  static @Nullable SubmitJob plan(ChangeDraft draft, StoredTable table, double share)
      throws IOException, InterruptedException {
    return table.head().getDefinition().hasClusterKey()
        ? ofHashes(draft, table, share)
        : ofParts(draft, table, share);
  }

  /** Night after night it goes round the hashes, so each key's rows come together again. */
  private static SubmitJob ofHashes(ChangeDraft draft, StoredTable table, double share)
      throws IOException, InterruptedException {
    long from = share == 1 ? 0 : table.head().getCompactedTo();
    long to = Math.min(ClusterHashes.COUNT, from + (long) Math.ceil(share * ClusterHashes.COUNT));
    var retired = new BitSet();
    var staying = new BitSet();
    for (Manifest file : table.parts()) {
      TablePart part = file.getTable().getPart();
      if (part.getGreatestHash() >= from && part.getLeastHash() < to) {
        (part.getLeastHash() >= from && part.getGreatestHash() < to ? retired : staying)
            .set(part.getNumber());
      }
    }
    return draft.change(
        table,
        new Compaction.OfHashes(from, to, staying.stream().boxed().toList()),
        TableChange.newBuilder()
            .setCompactedTo(to % ClusterHashes.COUNT)
            .addAllRetired(ChunkRuns.runs(retired)),
        file ->
            retired.get(numberOf(file.getManifest())) || staying.get(numberOf(file.getManifest())));
  }

  /** The most wasteful parts go first. */
  private static @Nullable SubmitJob ofParts(ChangeDraft draft, StoredTable table, double share)
      throws IOException, InterruptedException {
    List<Manifest> parts = table.parts();
    double left = Math.max(SMALL_BYTES, share * parts.stream().mapToLong(Manifest::getSize).sum());
    List<Manifest> chosen = new ArrayList<>();
    for (Manifest part :
        parts.stream()
            .filter(each -> waste(each) > 0)
            .sorted(Comparator.comparingDouble(Compactor::waste).reversed())
            .toList()) {
      if (part.getSize() <= left || (left > 0 && deadShare(part) >= MUCH_DEAD)) {
        chosen.add(part);
        left -= part.getSize();
      }
    }
    if (chosen.size() < 2 && chosen.stream().noneMatch(Manifest::hasDeadRows)) {
      return null;
    }
    var retired = new BitSet();
    chosen.forEach(part -> retired.set(numberOf(part)));
    return draft.change(
        table,
        new Compaction.OfParts(
            chosen.size() == parts.size() ? List.of() : retired.stream().boxed().toList()),
        TableChange.newBuilder().setCompactedTo(0).addAllRetired(ChunkRuns.runs(retired)),
        file -> retired.get(numberOf(file.getManifest())));
  }

  private static double waste(Manifest part) {
    return deadShare(part) + Math.max(0, 1 - (double) part.getSize() / SMALL_BYTES);
  }

  private static double deadShare(Manifest part) {
    long dead = part.getDeadRows().getCount();
    return (double) dead / (dead + part.getSummary().getRows());
  }

  private static int numberOf(Manifest part) {
    return part.getTable().getPart().getNumber();
  }
}
