package org.deskfarm.core.store.state;

import static java.util.Objects.requireNonNull;
import static org.deskfarm.format.wire.Refusal.Reason.CHANGED;
import static org.deskfarm.format.wire.Refusal.Reason.FORBIDDEN;
import static org.deskfarm.format.wire.Refusal.Reason.INVALID;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Refused;
import org.deskfarm.format.declared.ChangeColumns;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.Preparation;
import org.deskfarm.format.wire.Refusal;
import org.deskfarm.format.wire.Reservation;
import org.deskfarm.format.wire.TableChange;
import org.deskfarm.format.wire.TableLineage;
import org.deskfarm.format.wire.TableToken;
import org.deskfarm.format.wire.TableWrite;

/**
 * Changes to declared tables in the tree. A job reserves the table, so there is one writer at a
 * time. Its files are then the table's own, whoever wrote them, as a put's would be.
 */
public final class TableCommits {
  /** What a commit has taken out goes to the trash under this name, as one thing. */
  static final String REPLACED = "_replaced";

  /**
   * What a job's tasks have written for a change.
   *
   * @param files its new parts, its vectors if any row has died, and any erased keys
   * @param empty a file of the table's columns, with no rows
   * @param barredRows whether they have left out any rows whose keys were erased
   */
  public record Written(long job, List<Manifest> files, Manifest empty, boolean barredRows) {}

  private final ObjectLifecycle holdings;
  private final Namespace names;

  TableCommits(ObjectLifecycle holdings, Namespace names) {
    this.holdings = holdings;
    this.names = names;
  }

  /** Whether the version that a change was planned on is at this path. */
  public boolean stands(String path, TableChange change) {
    long commit = commitAt(path);
    return (change.getBaseCommit() == 0 || commit == change.getBaseCommit())
        && (!change.hasReplacedCommit() || commit == change.getReplacedCommit());
  }

  /** 0 if no table is there. */
  public long commitAt(String path) {
    TableFolder table = TableFolder.of(names.findReadable(path));
    return table == null ? 0 : table.head().getCommit();
  }

  public SpentTokens tokens() {
    return names.tokens;
  }

  /** For the leader: a statement that makes a table waits for one that is making it. */
  public void checkTurn(String path, Identity user) {
    if (names.reservations.at(path).getTable() != TableWrite.NO_TABLE) {
      checkWritable(path, user, TableWrite.MAKES_TABLE);
    }
  }

  /** For the leader: refuses a change that doesn't fit the table, which the user may write to. */
  public void check(String path, TableChange change) {
    if (!stands(path, change)) {
      throw new Refused(CHANGED, path + " kept changing while the statement was being planned");
    }
    TableFolder table =
        change.getBaseCommit() == 0 ? null : TableFolder.of(names.findReadable(path));
    long parts = 0;
    for (int run : change.getRetiredList()) {
      parts += Integer.toUnsignedLong(run);
    }
    if (table == null
        ? parts > 0 || change.getKills()
        : table.whole() == null
            || !change.getDefinition().getView().isEmpty()
            || parts > table.head().getNextPart()
            || !table.head().getDefinition().equals(change.getDefinition())) {
      throw new Refused(INVALID, "the change doesn't fit the table " + path);
    }
    TableFolder there = TableFolder.of(names.findReadable(path));
    if (!keepsLineage(
        change, there == null ? TableLineage.getDefaultInstance() : there.lineage())) {
      throw new Refused(CHANGED, path + " kept changing while the statement was being planned");
    }
  }

  /** So no change undoes an erasure, or passes for one of another table. */
  private static boolean keepsLineage(TableChange change, TableLineage old) {
    TableLineage next = change.getLineage();
    if (ChangeColumns.erases(change)) {
      return next.getId() == old.getId()
          && next.getBranch() == old.getBranch()
          && new HashSet<>(next.getErasuresList()).containsAll(old.getErasuresList());
    }
    return change.hasLineage()
        ? next.equals(old)
        : change.getBaseCommit() != 0 || old.getErasuresCount() == 0;
  }

  /** The files that a change which {@link #stands} adds, by their paths in the table. */
  public List<NamedFile> files(String path, TableChange change, Written written) {
    TableFolder base =
        change.getBaseCommit() == 0 ? null : TableFolder.of(names.findReadable(path));
    List<TableToken> inherited =
        base == null ? names.tokens.handedOn(path, change.getInheritsTokens()) : List.of();
    return TableRevision.files(
        base,
        change.toBuilder()
            .clearEarlierTokens()
            .addAllEarlierTokens(inherited)
            .addAllEarlierTokens(change.getEarlierTokensList())
            .build(),
        written);
  }

  /** A writer who finds the table reserved is to wait, and then to plan again. */
  void checkWritable(String path, Identity user, TableWrite write) {
    Clearance clearance = names.clearance(user);
    Clearance.Spot spot = names.spot(path);
    boolean erases = write == TableWrite.ERASES_FROM_TABLE;
    if (!erases || names.snapshots.holding(path) == null) {
      names.checkMayReplace(path, user);
      if (write != TableWrite.MAKES_TABLE && !clearance.writes(spot.audience())) {
        throw Namespace.foreign(spot, user);
      } else if (write == TableWrite.CHANGES_TABLE) {
        Namespace.checkNoGuests(spot, clearance);
      }
    }
    if (erases && !clearance.governs(ownerAt(path))) {
      throw new Refused(
          FORBIDDEN,
          "%s belongs to %s; only its owner or an administrator may erase from it"
              .formatted(path, ownerAt(path)));
    } else if (erases && isSpared(path)) {
      throw new Refused(FORBIDDEN, path + " is spared by --keep-in, until --release");
    } else if (names.reservations.jobAt(path) != 0) {
      long writer = names.reservations.jobAt(path);
      throw new Refused(
          Refusal.newBuilder()
              .setReason(CHANGED)
              .setMessage(path + " is being changed by job " + writer)
              .setWriter(writer)
              .build());
    }
    names.reservations.checkFree(path, clearance);
  }

  private boolean isSpared(String path) {
    Inode version = names.snapshots.find(path);
    if (version == null || !TableFolder.is(version)) {
      return false;
    }
    var all = new TableVersions(names);
    return all.isSpared(all.at(version));
  }

  /** The size of the table from which this job erases, or empty if it is another kind of job. */
  public OptionalLong erasedBy(long job) {
    String path = names.reservations.erasedBy(job);
    Inode table = path == null ? null : names.findReadable(path);
    return table == null ? OptionalLong.empty() : OptionalLong.of(table.toEntry("").getSize());
  }

  /** An erasure only writes rows anew, so whoever pays for most of them goes on paying. */
  private String payerAt(String path, String submitter) {
    Inode table = names.findReadable(path);
    if (table == null || names.reservations.at(path).getTable() != TableWrite.ERASES_FROM_TABLE) {
      return submitter;
    }
    Map<String, Long> sizes = new TreeMap<>();
    table.files().forEach(file -> sizes.merge(file.payer, file.packed().size(), Long::sum));
    return Collections.max(sizes.entrySet(), Map.Entry.comparingByValue()).getKey();
  }

  /** The table may have gone since, and the job then fails. */
  CommitDraft draft(String path, String submitter, List<NamedFile> files, Preparation preparation) {
    String owner = ownerAt(path);
    String payer = payerAt(path, submitter);
    long date = names.clock.dateOf(preparation);
    Inode arriving = Inode.folder(owner, date);
    files.forEach(
        file ->
            arriving.attach(
                Paths.names(file.getPath()),
                Inode.file(owner, date, file.getManifest()),
                owner,
                date));
    Map<String, Inode> nodes = new LinkedHashMap<>();
    arriving
        .children()
        .forEach(
            (name, node) ->
                nodes.put(
                    Paths.join(path, name),
                    new Publication(names, node, null)
                        .asPartOfTable(owner, payer, date, preparation.getNumber())));
    return new CommitDraft(nodes);
  }

  void publish(String path, String submitter, List<NamedFile> files, Preparation preparation) {
    CommitDraft draft = draft(path, submitter, files, preparation);
    Reservation reservation = names.reservations.remove(path);
    var chunks = new LongArrayList();
    draft.nodes().values().stream()
        .flatMap(Inode::files)
        .forEach(file -> file.packed().forEachObject(chunks::add));
    chunks.forEach(holdings::hold);
    holdings.protect(chunks, ObjectPurpose.OUTPUT);
    if (names.snapshots.holding(path) != null) {
      names.snapshots.revise(path, folder -> swapIn(draft, folder));
    } else {
      TreeCursor.change(
          names,
          tree -> draft.nodes().forEach((at, node) -> tree.attach(at, node, node.owner, false)));
      discardStrays(path);
      names.get(path).origin = new Inode.Origin(reservation.getJob(), false);
      if (reservation.getTable() == TableWrite.ERASES_FROM_TABLE) {
        purgeVersions(path);
      }
    }
    holdings.published(draft, preparation);
  }

  private String ownerAt(String path) {
    FolderSnapshots.Kept snapshot = names.snapshots.holding(path);
    return snapshot != null ? snapshot.owner() : names.spot(path).audience().owner();
  }

  private static void swapIn(CommitDraft draft, Inode folder) {
    draft
        .nodes()
        .forEach((at, node) -> folder.attach(List.of(Paths.name(at)), node, node.owner, 0));
    requireNonNull(TableFolder.of(folder)).strays().forEach(name -> folder.detach(List.of(name)));
  }

  private void discardStrays(String path) {
    Clearance.Spot table = names.spot(path);
    List<String> gone = requireNonNull(TableFolder.of(table.node())).strays();
    Inode old = Inode.folder(table.node().owner, names.clock.date);
    TreeCursor.change(
        names,
        tree ->
            gone.forEach(
                name -> old.attach(List.of(name), tree.detach(table.child(name)), old.owner, 0)));
    names.trash.add(
        Paths.join(path, REPLACED),
        old,
        true,
        Arrival.closuresIn(path, names),
        names.namings.serial());
  }

  /** What a commit has replaced has a head too, so it is found wherever the table has been. */
  private void purgeVersions(String path) {
    var all = new TableVersions(names);
    names.trash.inOneSweep(
        all.doomedBy(all.at(names.get(path))),
        version -> names.trash.purge(requireNonNull(version.trashed()), version.path()));
  }
}
