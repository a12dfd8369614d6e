package org.deskfarm.core.store.leader;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import org.deskfarm.core.store.placement.Locator;
import org.deskfarm.core.store.placement.Member;
import org.deskfarm.core.store.placement.Members;
import org.deskfarm.core.store.state.ObjectPurpose;
import org.deskfarm.core.store.state.ObjectTable;
import org.deskfarm.core.store.state.PeerRecord;
import org.deskfarm.format.wire.CensusPage;
import org.deskfarm.format.wire.Margin;
import org.deskfarm.format.wire.Stratum;

/**
 * Counts the chunks of stored files by how close they are to loss. The caller keeps the place, so
 * the leader holds nothing for it, and never spends longer than one page takes.
 */
final class RedundancyCensus {
  private static final int ROWS_PER_PAGE = 5_000;

  private RedundancyCensus() {}

  static CensusPage.Builder page(
      int from, ObjectTable table, Members members, Locator locator, LongPredicate unprotected) {
    int start = Math.clamp(from, 0, table.rows());
    int end = Math.min(start + ROWS_PER_PAGE, table.rows());
    var page = CensusPage.newBuilder().setNext(end == table.rows() ? 0 : end);
    Map<Margin, Stratum.Builder> strata = new EnumMap<>(Margin.class);
    for (int row = start; row < end; row++) {
      long id = table.idAt(row);
      if (!ofStoredFile(id, table)) {
        continue;
      }
      page.setUnprotected(page.getUnprotected() + (unprotected.test(id) ? 1 : 0));
      if (members.inOneOfSeveralSites(table.holders(id))) {
        page.setInOneSite(page.getInOneSite() + 1);
      }
      List<Member> present = locator.present(id);
      Margin margin = margin(present.size(), present.size() < 2 && locator.rebuildable(id));
      var stratum = strata.computeIfAbsent(margin, _ -> Stratum.newBuilder().setMargin(margin));
      stratum.setChunks(stratum.getChunks() + 1).setBytes(stratum.getBytes() + table.size(id));
      if (margin == Margin.ONLY_COPY) {
        String name = present.getFirst().name();
        page.putSoleHolders(name, page.getSoleHoldersOrDefault(name, 0) + 1);
      } else if (margin == Margin.OUT_OF_REACH) {
        for (PeerRecord away : table.holders(id)) {
          page.putAwaitedHolders(away.name(), page.getAwaitedHoldersOrDefault(away.name(), 0) + 1);
        }
      }
    }
    strata.values().forEach(page::addStrata);
    return page;
  }

  private static boolean ofStoredFile(long id, ObjectTable table) {
    return table.contains(id)
        && table.holds(id) > 0
        && (table.kind(id) == ObjectPurpose.PUT || table.kind(id) == ObjectPurpose.OUTPUT);
  }

  private static Margin margin(int present, boolean rebuildable) {
    return switch (present) {
      case 0 -> rebuildable ? Margin.PARITY_ONLY : Margin.OUT_OF_REACH;
      case 1 -> rebuildable ? Margin.COPY_AND_PARITY : Margin.ONLY_COPY;
      case 2 -> Margin.TWO_COPIES;
      default -> Margin.THREE_OR_MORE;
    };
  }
}
