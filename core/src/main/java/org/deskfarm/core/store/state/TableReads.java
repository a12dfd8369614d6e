package org.deskfarm.core.store.state;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.deskfarm.format.wire.TableHead;
import org.deskfarm.format.wire.TableRead;

/** Which versions of declared tables some rows came from, so that an erasure can name them. */
public final class TableReads {
  /** Finds the jobs that have read such a version. */
  public interface Readers {
    /** By their numbers: whether each still has work or an answer of its own. */
    Map<Long, Boolean> of(Predicate<TableRead> wanted);
  }

  private TableReads() {}

  /** One for each table: the version that had had the fewest erasures. */
  public static List<TableRead> oldest(Stream<TableRead> reads) {
    Map<Long, TableRead> byTable = new TreeMap<>();
    reads.forEach(
        read ->
            byTable.merge(
                read.getTable(),
                read,
                BinaryOperator.minBy(Comparator.comparingInt(TableRead::getErasures))));
    return List.copyOf(byTable.values());
  }

  static Stream<TableRead> of(TableHead head) {
    TableRead own =
        TableRead.newBuilder()
            .setTable(head.getLineage().getId())
            .setErasures(head.getLineage().getErasuresCount())
            .build();
    return Stream.concat(Stream.of(own), head.getMadeFromList().stream());
  }
}
