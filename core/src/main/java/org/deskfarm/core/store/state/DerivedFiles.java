package org.deskfarm.core.store.state;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.deskfarm.core.store.state.TableVersions.Found;
import org.deskfarm.format.wire.Remainder;
import org.deskfarm.format.wire.TableFile;
import org.deskfarm.format.wire.TableLineage;
import org.deskfarm.format.wire.TableRead;
import org.jspecify.annotations.Nullable;

/**
 * Finds the files that jobs wrote, that no table's head answers for, and that aren't known to be
 * free of the rows which were erased from one table.
 */
final class DerivedFiles {
  /** From the best to the worst. */
  private enum Verdict {
    NO_BYTES,
    CLEAR,
    UNKNOWN,
    OUTDATED;

    boolean isListed() {
      return this == UNKNOWN || this == OUTDATED;
    }

    Remainder.Kind kind() {
      return this == UNKNOWN ? Remainder.Kind.UNKNOWN : Remainder.Kind.OUTPUT;
    }
  }

  private final Catalogue catalogue;
  private final TableLineage lineage;
  private final LongPredicate predates;
  private final BiConsumer<Remainder.Kind, Found> listed;

  /** By {@link PackedManifest#sourcesKey}. */
  private final Map<String, Verdict> bySources = new HashMap<>();

  /** {@code predates} is true of the times before the table was made. */
  DerivedFiles(
      Catalogue catalogue,
      TableLineage lineage,
      LongPredicate predates,
      BiConsumer<Remainder.Kind, Found> listed) {
    this.catalogue = catalogue;
    this.lineage = lineage;
    this.predates = predates;
    this.listed = listed;
  }

  /** Lists an output by its own name, and other files by their folder's if it has nothing else. */
  void search(Found at) {
    Inode node = at.node();
    if (!node.isFolder()) {
      list(judge(node, Verdict.UNKNOWN), at);
      return;
    }
    TableFolder table = TableFolder.of(node);
    if (table != null) {
      if (table.lineage().getId() != lineage.getId()) {
        list(worst(table.strays().stream().map(node::child), Verdict.UNKNOWN), at);
      }
      return;
    } else if (node.origin != null && isAllOfItsJob(node)) {
      list(worst(Stream.of(node), ofJob(node.origin.job())), at);
      return;
    }
    Verdict otherwise = node.origin == null ? Verdict.UNKNOWN : ofJob(node.origin.job());
    List<String> suspects = new ArrayList<>();
    boolean anyOthers = node.owner.equals(Inode.SHARED);
    for (var child : node.children().entrySet()) {
      if (child.getValue().isFolder()) {
        anyOthers = true;
        search(at.child(child.getKey()));
      } else {
        Verdict verdict = judge(child.getValue(), otherwise);
        anyOthers |= verdict == Verdict.CLEAR;
        if (verdict.isListed()) {
          suspects.add(child.getKey());
        }
      }
    }
    if (anyOthers) {
      suspects.forEach(name -> list(judge(node.child(name), otherwise), at.child(name)));
    } else {
      list(worst(suspects.stream().map(node::child), otherwise), at);
    }
  }

  /** Otherwise its job's history says nothing of what is below it. */
  private static boolean isAllOfItsJob(Inode output) {
    return output.children().values().stream()
        .filter(Inode::isFolder)
        .allMatch(child -> child.origin == null && !TableFolder.is(child) && isAllOfItsJob(child));
  }

  private void list(Verdict verdict, Found at) {
    if (verdict.isListed()) {
      listed.accept(verdict.kind(), at);
    }
  }

  private Verdict worst(Stream<Inode> trees, Verdict otherwise) {
    return trees
        .flatMap(Inode::files)
        .map(file -> judge(file, otherwise))
        .max(Verdict::compareTo)
        .orElse(Verdict.NO_BYTES);
  }

  /** {@code otherwise} holds for a job's file that doesn't name its sources, as before 0.7.0. */
  private Verdict judge(Inode file, Verdict otherwise) {
    PackedManifest packed = file.packed();
    if (file.isKeptState() || (packed.isOfTable() && packed.inTable() != TableFile.KindCase.PART)) {
      return Verdict.NO_BYTES;
    }
    String sources = packed.sourcesKey();
    if (sources != null) {
      Verdict verdict = bySources.computeIfAbsent(sources, _ -> of(packed.sources()));
      return verdict == Verdict.CLEAR && packed.chunkCount() == 0 ? Verdict.NO_BYTES : verdict;
    } else if (packed.chunkCount() == 0) {
      return Verdict.NO_BYTES;
    }
    return catalogue.outputs.writtenByJob(packed) && !predates.test(file.createdMillis)
        ? otherwise
        : Verdict.CLEAR;
  }

  private Verdict ofJob(long job) {
    return of(catalogue.tableReaders.readBy(job));
  }

  private Verdict of(@Nullable List<TableRead> reads) {
    if (reads == null) {
      return Verdict.UNKNOWN;
    }
    return reads.stream().anyMatch(read -> TableReads.isOutdated(read, lineage))
        ? Verdict.OUTDATED
        : Verdict.CLEAR;
  }
}
