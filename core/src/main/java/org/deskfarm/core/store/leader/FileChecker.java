package org.deskfarm.core.store.leader;

import static org.deskfarm.format.Replication.COPIES;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.store.placement.Balance;
import org.deskfarm.core.store.placement.Locator;
import org.deskfarm.core.store.placement.Member;
import org.deskfarm.core.store.placement.Members;
import org.deskfarm.core.store.state.BrokenTables;
import org.deskfarm.core.store.state.Catalogue;
import org.deskfarm.core.store.state.FileList;
import org.deskfarm.core.store.state.FilePages;
import org.deskfarm.core.store.state.Inode;
import org.deskfarm.core.store.state.ObjectTable;
import org.deskfarm.core.store.state.PackedManifest;
import org.deskfarm.core.store.state.PagedAnswers;
import org.deskfarm.core.store.state.ParityGroup;
import org.deskfarm.core.store.state.Paths;
import org.deskfarm.core.store.state.PeerRecord;
import org.deskfarm.core.store.state.Selection;
import org.deskfarm.core.store.state.TreeWalk;
import org.deskfarm.core.store.tags.UnnamedObjects;
import org.deskfarm.format.topology.Floors;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.Fsck;
import org.deskfarm.format.wire.FsckReport;
import org.deskfarm.format.wire.StoreReply;

/** Answers {@code fsck}, from the catalogue and from who is present. It reads no object. */
final class FileChecker {
  private static final int PROBLEMS_SHOWN = 20;

  private final Catalogue catalogue;
  private final ObjectTable table;
  private final Members members;
  private final Locator locator;
  private final Balance balance;

  FileChecker(Catalogue catalogue, Members members, Locator locator, Balance balance) {
    this.balance = balance;
    this.catalogue = catalogue;
    this.members = members;
    this.locator = locator;
    table = catalogue.objects;
  }

  /** Each page has the totals so far. */
  PagedAnswers.Answer check(Fsck request, Identity user) {
    Selection selection = catalogue.names.selection(user);
    Set<String> silent = Set.copyOf(request.getAvoidList());
    if (request.getAsInput()) {
      return new Check(selection.input(List.of(request.getPath())).files(), silent);
    }
    Map<String, Inode> readable = selection.readableParts(request.getPath());
    var check = new Check(TreeWalk.all(readable), silent);
    check.noteTables(new BrokenTables(readable, catalogue.names));
    if (Paths.names(request.getPath()).isEmpty()) {
      check.noteUnnamed(UnnamedObjects.count(catalogue, members));
      for (String name : catalogue.names.snapshots.hidden(user)) {
        check.lesserProblems.add(name + " hides the snapshot of that name; move it to another");
      }
    }
    return check;
  }

  /** Tells the chunks that await extra copies or parity, as of now. */
  LongPredicate unprotected() {
    Map<ParityGroup, Boolean> parityBuilt = new HashMap<>();
    List<Member> takers = members.everyReconciled().stream().filter(members::takesData).toList();
    return id -> lacksProtection(id, parityBuilt, takers);
  }

  private final class Check extends FilePages {
    private final FsckReport.Builder report = FsckReport.newBuilder();
    private final List<String> lesserProblems = new ArrayList<>();
    private LongPredicate unprotected = unprotected();
    private final Set<String> silent;
    private final String noCopyLeft = noCopyLeft();

    Check(FileList files, Set<String> silent) {
      super(files);
      this.silent = silent;
    }

    void noteTables(BrokenTables broken) {
      report.setUnreachable(broken.missingFiles());
      broken.problems().limit(PROBLEMS_SHOWN / 2).forEach(report::addProblems);
      broken.headless().limit(PROBLEMS_SHOWN / 2).forEach(lesserProblems::add);
    }

    void noteUnnamed(long objects) {
      report.setUnnamed(objects);
      if (objects > 0) {
        lesserProblems.add(
            "no name refers to %d objects that are from before a recovery, so files may be missing. `deskfarm admin recover` brings back what it can, and its --discard-unnamed frees the rest"
                .formatted(objects));
      }
    }

    @Override
    protected void add(String path, PackedManifest manifest, int from, int to) {
      PackedManifest text = manifest.unpacked();
      if (text != null && from == 0) {
        add(path + ", unpacked", text, 0, text.chunkCount());
      }
      for (Chunk chunk : manifest.chunks().subList(from, to)) {
        // The file may have been purged since the first page.
        if (table.contains(chunk.getObject().getId())) {
          check(path, chunk);
        }
      }
    }

    private void check(String path, Chunk chunk) {
      long id = chunk.getObject().getId();
      report.setObjects(report.getObjects() + 1);
      if (unprotected.test(id)) {
        report.setUnprotected(report.getUnprotected() + 1);
      }
      if (members.inOneOfSeveralSites(table.holders(id))) {
        report.setInOneSite(report.getInOneSite() + 1);
      }
      if (table.copies(id) < COPIES) {
        report.setUnderReplicated(report.getUnderReplicated() + 1);
        if (lesserProblems.size() < PROBLEMS_SHOWN) {
          lesserProblems.add(where(path, chunk) + " has " + table.copies(id) + " of 3 copies");
        }
      }
      if (!locator.readableWithout(id, silent)) {
        unreadable(path, chunk, noCopyLeft, report);
      }
    }

    @Override
    protected StoreReply.Builder page() {
      unprotected = unprotected();
      FsckReport.Builder soFar = report.clone();
      lesserProblems.stream()
          .limit(PROBLEMS_SHOWN - report.getProblemsCount())
          .forEach(soFar::addProblems);
      return StoreReply.newBuilder().setFsck(soFar);
    }
  }

  private String noCopyLeft() {
    return catalogue.peers.all().stream().anyMatch(peer -> peer.lost)
        ? "no copy is left, unless on a PC that `peer list --state lost` shows"
        : "no copy is left";
  }

  private void unreadable(String path, Chunk chunk, String noCopyLeft, FsckReport.Builder report) {
    long id = chunk.getObject().getId();
    report.setUnreachable(report.getUnreachable() + 1);
    report.setCorrupt(report.getCorrupt() + (table.damaged(id) ? 1 : 0));
    if (report.getProblemsCount() < PROBLEMS_SHOWN) {
      List<PeerRecord> away = table.holders(id);
      report.addProblems(
          where(path, chunk)
              + " can't be read: "
              + (table.damaged(id) ? "a copy was damaged, and " : "")
              + (away.isEmpty() ? noCopyLeft : "it waits for one of the peers " + away)
              + (away.isEmpty() && catalogue.names.tableAbove(path) != null
                  ? ". " + BrokenTables.WAY_OUT
                  : ""));
    }
  }

  private boolean lacksProtection(
      long id, Map<ParityGroup, Boolean> parityBuilt, List<Member> takers) {
    ParityGroup group = table.group(id);
    if (group != null
        && !parityBuilt.computeIfAbsent(
            group, _ -> group.parity().allMatch(parity -> table.copies(parity) > 0))) {
      return true;
    }
    // An extra copy or a second place is awaited only while a peer is present that could take it.
    List<PeerRecord> holders = table.holders(id);
    if (table.copies(id) < catalogue.holdings.wantedCopies(id)) {
      return takers.stream().anyMatch(taker -> !holders.contains(taker.peer));
    }
    String place = members.confinement(holders);
    return balance.separation.remedy(holders) != null
        || balance.shortZone(id, holders) != null
        || balance.thirdSite(id, holders) != null
        || (place != null
            && takers.stream().anyMatch(taker -> !Floors.contains(place, taker.floor())));
  }

  private static String where(String path, Chunk chunk) {
    return path + ": the chunk at byte " + chunk.getOffset();
  }
}
