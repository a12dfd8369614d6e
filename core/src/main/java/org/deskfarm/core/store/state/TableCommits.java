package org.deskfarm.core.store.state;

import static java.util.Objects.requireNonNull;
import static org.deskfarm.format.wire.Refusal.Reason.CHANGED;
import static org.deskfarm.format.wire.Refusal.Reason.INVALID;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Refused;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.Preparation;
import org.deskfarm.format.wire.TableChange;
import org.deskfarm.format.wire.TableWrite;

/**
 * Changes to declared tables in the tree. A job reserves the table, so there is one writer at a
 * time. Its files are then the table's own, whoever wrote them, as a put's would be.
 */
public final class TableCommits {
  /** What a commit has taken out goes to the trash under this name, as one thing. */
  private static final String REPLACED = "_replaced";

  private final ObjectLifecycle holdings;
  private final Namespace names;

  TableCommits(ObjectLifecycle holdings, Namespace names) {
    this.holdings = holdings;
    this.names = names;
  }

  /** Whether the version that a change was planned on is at this path. */
  public boolean stands(String path, TableChange change) {
    TableFolder table = TableFolder.of(names.find(path));
    return change.getBaseCommit() == 0
        || (table != null && table.head().getCommit() == change.getBaseCommit());
  }

  /** For the leader: refuses a change that doesn't fit the table, which the user may write to. */
  public void check(String path, TableChange change) {
    if (!stands(path, change)) {
      throw new Refused(CHANGED, path + " kept changing while the statement was being planned");
    }
    TableFolder table = change.getBaseCommit() == 0 ? null : TableFolder.of(names.find(path));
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
  }

  /**
   * The files that a change which {@link #stands} adds, by their paths in the table.
   *
   * @param written its new parts, and its vectors if any row has died
   * @param empty a file of the table's columns, with no rows
   */
  public List<NamedFile> files(
      String path, TableChange change, long job, List<Manifest> written, Manifest empty) {
    TableFolder base = change.getBaseCommit() == 0 ? null : TableFolder.of(names.find(path));
    return TableRevision.files(base, change, job, written, empty);
  }

  /** A writer who finds the table reserved is to wait, and then to plan again. */
  void checkWritable(String path, Identity user, TableWrite write) {
    names.checkMayReplace(path, user);
    Clearance clearance = names.clearance(user);
    Clearance.Spot spot = names.spot(path);
    if (write == TableWrite.CHANGES_TABLE && !clearance.writes(spot.audience())) {
      throw Namespace.foreign(spot, user);
    } else if (names.reservations.jobAt(path) != 0) {
      throw new Refused(
          CHANGED, path + " is being changed by job " + names.reservations.jobAt(path));
    }
    names.reservations.checkFree(path, clearance);
  }

  /** The table may have gone since, and the job then fails. */
  CommitDraft draft(String path, String submitter, List<NamedFile> files, Preparation preparation) {
    String owner = names.spot(path).audience().owner();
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
                    node.draftedAs(owner, date, preparation.getNumber()).paidBy(submitter)));
    return new CommitDraft(nodes);
  }

  void publish(String path, String submitter, List<NamedFile> files, Preparation preparation) {
    CommitDraft draft = draft(path, submitter, files, preparation);
    long job = names.reservations.remove(path).getJob();
    var chunks = new LongArrayList();
    draft.nodes().values().stream()
        .flatMap(Inode::files)
        .forEach(file -> file.packed().forEachObject(chunks::add));
    chunks.forEach(holdings::hold);
    holdings.protect(chunks, ObjectPurpose.OUTPUT);
    TreeCursor.change(
        names,
        tree -> draft.nodes().forEach((at, node) -> tree.attach(at, node, node.owner, false)));
    Inode folder = names.get(path);
    discardAllBut(path, new HashSet<>(requireNonNull(TableFolder.of(folder)).members()));
    folder.origin = new Inode.Origin(job, false);
    holdings.published(draft, preparation);
  }

  private void discardAllBut(String path, Set<String> members) {
    Clearance.Spot table = names.spot(path);
    List<String> gone =
        table.node().children().keySet().stream().filter(name -> !members.contains(name)).toList();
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
}
