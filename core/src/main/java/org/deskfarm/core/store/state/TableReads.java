package org.deskfarm.core.store.state;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.RowSources;
import org.deskfarm.format.wire.TableHeadOrBuilder;
import org.deskfarm.format.wire.TableLineage;
import org.deskfarm.format.wire.TableRead;
import org.jspecify.annotations.Nullable;

/** Which versions of declared tables some rows came from, so that an erasure can name them. */
public final class TableReads {
  /** Finds the jobs that have read such a version. */
  public interface Readers {
    /** By their numbers: whether each still has work or an answer of its own. */
    Map<Long, Boolean> of(Predicate<TableRead> wanted);

    /** Null if the job is forgotten. */
    default @Nullable List<TableRead> readBy(long job) {
      return null;
    }
  }

  /** They are in each file's manifest and tag, so a file of more goes by its job's history. */
  private static final int MOST_IN_A_FILE = 16;

  private TableReads() {}

  /** One for each branch of each table: the version that had had the fewest erasures. */
  public static List<TableRead> oldest(Stream<TableRead> reads) {
    Map<TableRead, TableRead> byBranch =
        new TreeMap<>(
            Comparator.comparingLong(TableRead::getTable).thenComparingLong(TableRead::getBranch));
    reads.forEach(
        read ->
            byBranch.merge(
                read, read, BinaryOperator.minBy(Comparator.comparingInt(TableRead::getErasures))));
    return List.copyOf(byBranch.values());
  }

  /** Has a file that a job wrote name its sources, if they are known. */
  static Manifest noted(Manifest file, @Nullable List<TableRead> reads) {
    return reads == null || reads.size() > MOST_IN_A_FILE
        ? file
        : file.toBuilder().setSources(RowSources.newBuilder().addAllTables(reads)).build();
  }

  /** Whether it may have given rows that have been erased from this table. */
  static boolean isOutdated(TableRead read, TableLineage table) {
    TableRead now = of(table);
    return read.getTable() == now.getTable()
        && (read.getErasures() < now.getErasures()
            || (now.getErasures() > 0
                && (read.getLatest() == 0
                    ? now.getBranch() != 0
                    : read.getLatest() != now.getLatest())));
  }

  static TableRead of(TableLineage lineage) {
    return TableRead.newBuilder()
        .setTable(lineage.getId())
        .setBranch(lineage.getBranch())
        .setErasures(lineage.getErasuresCount())
        .setLatest(lineage.getErasuresCount() == 0 ? 0 : lineage.getErasuresList().getLast())
        .build();
  }

  static Stream<TableRead> of(TableHeadOrBuilder head) {
    return Stream.concat(Stream.of(of(head.getLineage())), head.getMadeFromList().stream());
  }
}
