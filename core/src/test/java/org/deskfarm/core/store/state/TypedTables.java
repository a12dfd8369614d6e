package org.deskfarm.core.store.state;

import static org.deskfarm.format.wire.Refusal.Reason.INVALID;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.deskfarm.core.env.Refused;
import org.deskfarm.format.wire.ErasureReport;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.Preparation;
import org.deskfarm.format.wire.StoreRecord;
import org.deskfarm.format.wire.TableChange;
import org.deskfarm.format.wire.TableFile;
import org.deskfarm.format.wire.TableLineage;
import org.deskfarm.format.wire.TablePart;
import org.deskfarm.format.wire.TableRead;
import org.deskfarm.format.wire.TableVersion;
import org.deskfarm.format.wire.TableWrite;
import org.jspecify.annotations.Nullable;

/** Changes the tables of a {@link TypedStore} as a client would. A part's key is its one row. */
final class TypedTables {
  private final TypedStore store;
  private long job = 1_000_000;

  TypedTables(TypedStore store) {
    this.store = store;
  }

  /** In place of any table there. */
  void create(String user, String path, String... rows) {
    TableFolder old = TableFolder.of(store.catalogue.names.find(path));
    var change = TableChange.newBuilder();
    commit(
        user,
        path,
        TableWrite.MAKES_TABLE,
        old == null ? change : change.setLineage(old.lineage()),
        rows);
  }

  /** Makes a table of the rows at another path. */
  void copy(String user, String from, String path) {
    var change = TableChange.newBuilder().addAllMadeFrom(sourcesOf(from));
    commit(user, path, TableWrite.MAKES_TABLE, change, rows(from).toArray(String[]::new));
  }

  void view(String user, String from, String path) {
    var change = TableChange.newBuilder().addAllMadeFrom(sourcesOf(from));
    change.getDefinitionBuilder().setView("FROM '" + from + "'");
    commit(user, path, TableWrite.MAKES_TABLE, change);
  }

  List<TableRead> sourcesOf(String input) {
    return TableReads.oldest(
        store
            .catalogue
            .selection(TypedStore.user("it"))
            .input(List.of(input))
            .origins()
            .tables()
            .stream());
  }

  void insert(String user, String path, String... rows) {
    commit(user, path, TableWrite.CHANGES_TABLE, change(path), rows);
  }

  /** From the table, and then from each version that the seats offer. */
  void erase(String user, String path, String row) {
    TableLineage erased = table(path).lineage().toBuilder().addErasures(++job).build();
    eraseFrom(user, path, erased, row);
    for (TableVersion version : report(user, path).getVersionsList()) {
      if (!version.getSnapshot().isEmpty() && !version.getSpared()) {
        TableLineage.Builder next = version.getLineage().toBuilder();
        next.addAllErasures(Sharings.without(erased.getErasuresList(), next.getErasuresList()));
        eraseFrom(user, version.getPath(), next.build(), row);
      }
    }
  }

  void eraseFrom(String user, String path, TableLineage lineage, String row) {
    int parts = table(path).head().getNextPart();
    commit(
        user,
        path,
        TableWrite.ERASES_FROM_TABLE,
        change(path).addAllRetired(List.of(0, parts)).setLineage(lineage),
        rows(path).stream().filter(each -> !each.equals(row)).sorted().toArray(String[]::new));
  }

  void spare(String user, String folder, String table) {
    var record = StoreRecord.newBuilder();
    record.getChangeSnapshotBuilder().setPath(folder).setName("q").setSpare(table);
    store.apply(TypedStore.user(user), record);
  }

  ErasureReport report(String user, String path) {
    return new Remainders(store.catalogue, path, TypedStore.user(user)).report();
  }

  /** Of all at a path in the tree or a snapshot. */
  Set<String> rows(String path) {
    return rows(store.catalogue.names.findReadable(path));
  }

  static Set<String> rows(@Nullable Inode tree) {
    return Stream.ofNullable(tree)
        .flatMap(Inode::files)
        .map(file -> file.manifest().getKey().toStringUtf8())
        .filter(row -> !row.isEmpty())
        .collect(Collectors.toSet());
  }

  TableFolder table(String path) {
    TableFolder table = TableFolder.of(store.catalogue.names.findReadable(path));
    if (table == null || table.whole() == null) {
      throw new Refused(INVALID, "no table");
    }
    return table;
  }

  private TableChange.Builder change(String path) {
    return TableChange.newBuilder().setBaseCommit(table(path).head().getCommit());
  }

  private void commit(
      String user, String path, TableWrite write, TableChange.Builder change, String... rows) {
    Catalogue catalogue = store.catalogue;
    var identity = TypedStore.user(user);
    store.tick();
    catalogue.tables().check(path, change.build());
    catalogue.reserve(
        catalogue.planOutput(path, identity, true, write).toBuilder().setJob(++job).build(),
        identity);
    if (write == TableWrite.MAKES_TABLE) {
      catalogue.limitOutput(path, identity, List.of());
    }
    List<Manifest> parts =
        IntStream.range(0, rows.length)
            .mapToObj(
                row ->
                    Manifest.newBuilder()
                        .setKey(ByteString.copyFromUtf8(rows[row]))
                        .setTable(TableFile.newBuilder().setPart(TablePart.getDefaultInstance()))
                        .build())
            .toList();
    var written = new TableCommits.Written(job, parts, Manifest.getDefaultInstance(), false);
    catalogue.publish(
        path,
        user,
        catalogue.tables().files(path, change.build(), written),
        Preparation.getDefaultInstance());
  }
}
