package org.deskfarm.core.store.state;

import static java.util.Objects.requireNonNull;
import static org.deskfarm.format.wire.Refusal.Reason.FORBIDDEN;
import static org.deskfarm.format.wire.Refusal.Reason.INVALID;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Refused;
import org.deskfarm.format.declared.TableNames;
import org.deskfarm.format.wire.PartRun;
import org.deskfarm.format.wire.PartVectors;
import org.deskfarm.format.wire.Remove;
import org.deskfarm.format.wire.SideFolder;
import org.deskfarm.format.wire.TableFile;
import org.deskfarm.format.wire.TableHead;
import org.jspecify.annotations.Nullable;

/**
 * The removal of a table's file that is missing, or that no present PC has. The table gets a head
 * that does without it, and nothing is read.
 */
final class LostMember {
  /** The end of the name of a table whose rows may have been deleted. */
  private static final String UNSURE = "-unsure";

  /** Far fewer than lie between two statements' commits. */
  private static final int COMMITS_TOLD_APART = 1_000;

  private final Catalogue catalogue;
  private final Namespace names;
  private final Remove remove;
  private final Identity user;
  private final String path;
  private final String tablePath;
  private final TableFolder table;
  private final TableHead old;
  private final TableHead.Builder head;

  /** The name in the table's folder that the path is, or lies in. */
  private final String member;

  LostMember(Catalogue catalogue, Remove remove, Identity user) {
    this.catalogue = catalogue;
    this.remove = remove;
    this.user = user;
    names = catalogue.names;
    path = Paths.tidy(remove.getPath());
    tablePath = requireNonNull(names.tableAbove(path));
    table = requireNonNull(TableFolder.of(names.find(tablePath)));
    member = Paths.names(path.substring(tablePath.length())).getFirst();
    old = table.head();
    long step = 1L + Math.floorMod(Inode.hashed(names.clock.date, member), COMMITS_TOLD_APART);
    head = old.toBuilder().setCommit(old.getCommit() + step);
  }

  static boolean isMeant(Remove remove, Namespace names) {
    return remove.getMatchesCount() == 0 && names.tableAbove(Paths.tidy(remove.getPath())) != null;
  }

  /** Returns what the table has lost by it. */
  String giveUp() {
    Inode file = names.find(path);
    check(file);
    List<String> gone = new ArrayList<>();
    if (file != null && !file.isFolder()) {
      gone.add(path);
    }
    String loss = "";
    if (table.members().contains(member)) {
      loss = leaveOut(file == null || file.isFolder() ? null : file, gone);
      gone.add(Paths.join(tablePath, table.headName()));
      Inode next = headFile(head.build());
      names.attach(
          Paths.join(tablePath, TableNames.head(head.getCommit())), next, next.owner, false);
    }
    List<Inode> purged = gone.stream().map(names::detach).toList();
    names.trash.inOneSweep(purged, names.trash::destroy);
    return (loss
            + " "
            + names.snapshots.keepersOf(
                purged.stream().filter(each -> each.equals(file)).toList(), user))
        .strip();
  }

  private void check(@Nullable Inode file) {
    Clearance clearance = names.clearance(user);
    clearance.requireSight(path);
    boolean lost =
        (file != null && !file.isFolder())
            ? isOutOfReach(file)
            : Paths.parent(path).equals(tablePath) && table.missing().contains(member);
    if (!lost) {
      throw TableFolder.unnameable(tablePath);
    }
    String owner = names.changeable(tablePath, user).owner;
    if (!clearance.governs(owner)) {
      throw new Refused(
          FORBIDDEN,
          "%s belongs to %s; only its owner or an administrator may give up its rows"
              .formatted(tablePath, owner));
    } else if (!remove.getPurge()) {
      throw new Refused(
          INVALID, "a table's file can't go to the trash; add --purge to give it up for good");
    }
    names.reservations.checkFree(tablePath, clearance);
  }

  private boolean isOutOfReach(Inode file) {
    var objects = new LongArrayList();
    file.packed().forEachObject(objects::add);
    return objects
        .longStream()
        .anyMatch(
            id ->
                catalogue.objects.copies(id) == 0
                    ? catalogue.holdings.isLost(id)
                    : catalogue.objects.holders(id).stream().allMatch(holder -> holder.away));
  }

  /** Takes the member out of the new head. The file is null if it is missing. */
  private String leaveOut(@Nullable Inode file, List<String> gone) {
    for (int place = 0; place < old.getVectorsCount(); place++) {
      if (member.equals(TableNames.vectors(old.getVectors(place).getCommit()))) {
        String loss = setAside(partsThatNeed(place, file));
        SideFolder left = without(old.getVectors(place), file, gone);
        var _ = left.getFiles() == 0 ? head.removeVectors(place) : head.setVectors(place, left);
        return loss;
      }
    }
    if (member.equals(TableNames.erasedKeys(old.getErasedKeys().getCommit()))) {
      head.setErasedKeys(without(old.getErasedKeys(), file, gone));
      head.getLineageBuilder().clearKeyless().addAllKeyless(old.getLineage().getErasuresList());
      return tablePath
          + " has forgotten some of its erased keys, so a load could bring their rows back. Erase"
          + " all those keys again. A snapshot that still has their rows stays listed by `deskfarm"
          + " table erasures` until it is removed.";
    }
    List<Long> loads =
        old.getLoadCommitsList().stream()
            .filter(each -> !member.equals(TableNames.loads(each)))
            .toList();
    if (loads.size() < old.getLoadCommitsCount()) {
      head.clearLoadCommits().addAllLoadCommits(loads);
      return tablePath
          + " has forgotten which files one sync loaded, and the next would load them again. Take"
          + " those out of its source.";
    }
    if (TokenLedger.leaveOut(member, head)) {
      return tablePath
          + " has forgotten the tokens of up to 100 statements, which would act again if they were"
          + " repeated.";
    }
    if (!member.startsWith("part-")) {
      throw TableFolder.unnameable(tablePath);
    }
    int part = TableNames.numberOfPart(member);
    head.clearParts().addAllParts(runs(each -> each != part));
    return file == null
        ? tablePath + " has lost the rows of that part, of which nothing more is known."
        : "%s has lost %,d rows, which were written at %s."
            .formatted(
                tablePath,
                file.packed().head().getSummary().getRows() - deadRows(part),
                Instant.ofEpochMilli(file.createdMillis).truncatedTo(ChronoUnit.SECONDS));
  }

  /** A folder that lacks several files keeps lacking those that weren't named. */
  private SideFolder without(SideFolder folder, @Nullable Inode file, List<String> gone) {
    Inode there = table.node().find(member);
    int files = file != null ? folder.getFiles() - 1 : there == null ? 0 : there.children().size();
    if (files == 0 && there != null) {
      gone.clear();
      gone.add(Paths.join(tablePath, member));
    }
    return folder.toBuilder().setFiles(files).build();
  }

  private Stream<PartVectors> vectorsIn(SideFolder folder) {
    return table.node().find(TableNames.vectors(folder.getCommit())) == null
        ? Stream.empty()
        : table.vectorsIn(folder);
  }

  private int deadRows(int part) {
    return old.getVectorsList().stream()
        .flatMap(this::vectorsIn)
        .filter(vectors -> vectors.getPartsList().contains(part))
        .mapToInt(vectors -> vectors.getDead(vectors.getPartsList().indexOf(part)))
        .max()
        .orElse(0);
  }

  /** Those whose latest vector was in the file; or, if that is missing, may have been. */
  private BitSet partsThatNeed(int place, @Nullable Inode file) {
    var parts = new BitSet();
    if (file != null) {
      file.packed().head().getTable().getVectors().getPartsList().forEach(parts::set);
    } else {
      old.getPartsList().stream()
          .filter(run -> run.getCommit() < old.getVectors(place).getCommit())
          .forEach(run -> parts.set(run.getFirst(), run.getFirst() + run.getCount()));
    }
    old.getVectorsList().stream()
        .skip(file == null ? place : place + 1)
        .flatMap(this::vectorsIn)
        .forEach(later -> later.getPartsList().forEach(parts::clear));
    return parts;
  }

  /**
   * Without their vectors these parts would show deleted rows, and giving them up would lose live
   * ones. So they become a table of their own.
   */
  private String setAside(BitSet parts) {
    List<PartRun> runs = runs(parts::get);
    if (runs.isEmpty()) {
      return "";
    }
    String aside = Paths.tidy(tablePath + UNSURE);
    for (int version = 2; names.find(aside) != null; version++) {
      aside = Paths.tidy(tablePath + UNSURE + "-" + version);
    }
    String owner = table.node().owner;
    names.checkVacant(aside, user);
    Paths.checkRoomFor(aside, table.node());
    Inode folder = Inode.folder(owner, names.clock.date);
    folder.setSharing(table.node().sharing().toBuilder());
    TableHead own =
        TableHead.newBuilder()
            .setFormat(old.getFormat())
            .setDefinition(old.getDefinition())
            .setCommit(head.getCommit() + 1)
            .addAllParts(runs)
            .setNextPart(old.getNextPart())
            .setLineage(
                old.getLineage().toBuilder().setBranch(Inode.hashed(head.getCommit(), aside)))
            .setErasedKeys(old.getErasedKeys())
            .addAllMadeFrom(old.getMadeFromList())
            .build();
    folder.attach(List.of(TableNames.head(own.getCommit())), headFile(own), owner, 0);
    for (String name : requireNonNull(TableFolder.of(folder)).missing()) {
      Inode there = table.node().find(name);
      if (there != null) {
        Inode taken = there.isFolder() ? twinOf(there) : names.detach(Paths.join(tablePath, name));
        folder.attach(List.of(name), taken, owner, 0);
      }
    }
    names.attach(aside, folder, owner, false);
    head.clearParts().addAllParts(runs(part -> !parts.get(part)));
    return "That file said which rows of some parts had been deleted or replaced. Those parts have left %s, and are now the table %s, with such rows among the others. Insert again the rows that you want."
        .formatted(tablePath, aside);
  }

  /** Of the folder of erased keys, which both tables need. */
  private Inode twinOf(Inode keys) {
    keys.files()
        .forEach(
            file -> {
              names.usage.recount(file, _ -> file.twinned = true);
              file.packed().forEachObject(catalogue.holdings::hold);
            });
    return keys.twin(keys.owner, names.clock.date);
  }

  /** The old head's, with only some of their parts. */
  private List<PartRun> runs(IntPredicate wanted) {
    List<PartRun> runs = new ArrayList<>();
    for (PartRun run : old.getPartsList()) {
      int end = run.getFirst() + run.getCount();
      for (int part = run.getFirst(), first = part; part <= end; part++) {
        if (part == end || !wanted.test(part)) {
          if (part > first) {
            runs.add(run.toBuilder().setFirst(first).setCount(part - first).build());
          }
          first = part + 1;
        }
      }
    }
    return runs;
  }

  private Inode headFile(TableHead content) {
    Inode before = table.node().child(table.headName());
    var manifest = before.manifest().toBuilder().setTable(TableFile.newBuilder().setHead(content));
    Inode file = Inode.file(before.owner, names.clock.date, manifest.build()).paidBy(before.payer);
    catalogue.holdings.eras.countCommit(Stream.of(file));
    return file;
  }
}
