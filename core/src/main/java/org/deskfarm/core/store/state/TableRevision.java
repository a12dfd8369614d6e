package org.deskfarm.core.store.state;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.declared.ChangeColumns;
import org.deskfarm.format.declared.TableNames;
import org.deskfarm.format.schema.ChunkRuns;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.PartRun;
import org.deskfarm.format.wire.PartVectors;
import org.deskfarm.format.wire.SideFolder;
import org.deskfarm.format.wire.TableChange;
import org.deskfarm.format.wire.TableFile;
import org.deskfarm.format.wire.TableHead;
import org.deskfarm.format.wire.TableRead;
import org.jspecify.annotations.Nullable;

/** The files that a change gives to a table: what its tasks wrote, and a head that names all. */
final class TableRevision {
  private static final int FORMAT = 1;
  private static final long JOBS_TOLD_APART = 1_000_000_000;

  private final TableChange change;
  private final TableHead.Builder head;
  private final List<TableRead> sources;
  private final List<NamedFile> files = new ArrayList<>();

  private TableRevision(TableHead base, TableChange change, long job) {
    this.change = change;
    head =
        base.toBuilder()
            .setFormat(FORMAT)
            .setDefinition(change.getDefinition())
            .setCommit(
                (base.getCommit() / JOBS_TOLD_APART + 1) * JOBS_TOLD_APART
                    + Math.floorMod(
                        ObjectIds.hash(ObjectIds.hash(job) + change.getSubmittedMillis()),
                        JOBS_TOLD_APART))
            .clearParts();
    if (change.hasCompactedTo()) {
      head.setCompactedTo(change.getCompactedTo());
    }
    if (change.hasLineage()) {
      head.setLineage(change.getLineage());
    } else if (!head.hasLineage()) {
      head.getLineageBuilder()
          .setId(ObjectIds.hash(ObjectIds.hash(job) + change.getSubmittedMillis()))
          .setCreatedMillis(change.getSubmittedMillis());
    }
    // An erasure reads only keys, and a view has no rows.
    if (!ChangeColumns.erases(change) && change.getDefinition().getView().isEmpty()) {
      head.clearMadeFrom()
          .addAllMadeFrom(
              TableReads.oldest(
                  Stream.concat(base.getMadeFromList().stream(), change.getMadeFromList().stream())
                      .filter(read -> read.getTable() != head.getLineage().getId())));
    }
    sources = TableReads.of(head).toList();
  }

  /** See {@link TableCommits#files}. */
  static List<NamedFile> files(
      @Nullable TableFolder base, TableChange change, TableCommits.Written output) {
    List<Manifest> written = output.files();
    Manifest empty = output.empty();
    var revision =
        new TableRevision(
            base == null ? TableHead.getDefaultInstance() : base.head(), change, output.job());
    List<Manifest> vectors = written.stream().filter(file -> file.getTable().hasVectors()).toList();
    if (base != null) {
      revision.keepParts(base, vectors);
    }
    written.stream().filter(file -> file.getTable().hasPart()).forEach(revision::addPart);
    if (change.hasLineage()) {
      List<Manifest> keys =
          written.stream().filter(file -> file.getTable().hasErasedKeys()).toList();
      revision.head.setErasedKeys(revision.folderOf(keys));
      revision.addSideFiles(TableNames.erasedKeys(revision.head.getCommit()), keys);
    }
    if (output.barredRows()) {
      revision.head.setBarringCommit(revision.head.getCommit());
    }
    // A table that is made with no rows starts afresh.
    if (change.hasLoads() && (base != null || revision.head.getPartsCount() > 0)) {
      revision.head.addLoadCommits(revision.head.getCommit());
      var loads = TableFile.newBuilder().setLoads(change.getLoads());
      revision.add(
          TableNames.loads(revision.head.getCommit()),
          Manifest.newBuilder().setKey(empty.getKey()).setTable(loads));
    }
    TokenLedger.revise(base, change, revision.head)
        .forEach(
            (name, tokens) ->
                revision.add(name, Manifest.newBuilder().setKey(empty.getKey()).setTable(tokens)));
    revision.add(
        TableNames.head(revision.head.getCommit()),
        empty.toBuilder().setTable(TableFile.newBuilder().setHead(revision.head)));
    return revision.files;
  }

  /** A part leaves once all its rows are dead, and a folder of vectors once no part needs it. */
  private void keepParts(TableFolder base, List<Manifest> written) {
    TableHead old = base.head();
    Map<SideFolder, Stream<PartVectors>> folders = new LinkedHashMap<>();
    old.getVectorsList().forEach(folder -> folders.put(folder, base.vectorsIn(folder)));
    SideFolder fresh = folderOf(written);
    folders.put(fresh, written.stream().map(file -> file.getTable().getVectors()));
    var dead = new Int2IntOpenHashMap();
    Int2ObjectMap<SideFolder> homes = new Int2ObjectOpenHashMap<>();
    folders.forEach(
        (folder, files) ->
            files.forEach(
                some -> {
                  for (int place = 0; place < some.getPartsCount(); place++) {
                    dead.put(some.getParts(place), some.getDead(place));
                    homes.put(some.getParts(place), folder);
                  }
                }));
    BitSet retired = ChunkRuns.unpack(change.getRetiredList());
    Set<SideFolder> needed = new HashSet<>();
    for (PartRun run : old.getPartsList()) {
      for (int part = run.getFirst(); part < run.getFirst() + run.getCount(); part++) {
        if (!retired.get(part) && (dead.get(part) == 0 || dead.get(part) < rows(base, part, run))) {
          list(part, run.getCommit());
          needed.add(homes.get(part));
        }
      }
    }
    head.clearVectors().addAllVectors(folders.keySet().stream().filter(needed::contains).toList());
    if (needed.contains(fresh)) {
      addSideFiles(TableNames.vectors(head.getCommit()), written);
    }
  }

  private SideFolder folderOf(List<Manifest> written) {
    return SideFolder.newBuilder().setCommit(head.getCommit()).setFiles(written.size()).build();
  }

  private void addSideFiles(String folder, List<Manifest> written) {
    for (int file = 0; file < written.size(); file++) {
      add(folder + "/" + TableNames.sideFile(file), written.get(file).toBuilder());
    }
  }

  private static long rows(TableFolder table, int part, PartRun run) {
    return table
        .node()
        .child(TableNames.part(part, run.getCommit()))
        .packed()
        .head()
        .getSummary()
        .getRows();
  }

  private void addPart(Manifest written) {
    int number = head.getNextPart();
    head.setNextPart(number + 1);
    list(number, head.getCommit());
    Manifest.Builder part = TableReads.noted(written, sources).toBuilder();
    part.getTableBuilder().getPartBuilder().setNumber(number);
    add(TableNames.part(number, head.getCommit()), part);
  }

  private void list(int part, long commit) {
    PartRun.Builder last =
        head.getPartsCount() == 0 ? null : head.getPartsBuilder(head.getPartsCount() - 1);
    if (last != null && last.getCommit() == commit && last.getFirst() + last.getCount() == part) {
      last.setCount(last.getCount() + 1);
    } else {
      head.addPartsBuilder().setCommit(commit).setFirst(part).setCount(1);
    }
  }

  private void add(String name, Manifest.Builder manifest) {
    files.add(NamedFile.newBuilder().setPath(name).setManifest(manifest).build());
  }
}
