package org.deskfarm.core.store.state;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Refused;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.schema.ChunkRuns;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.DeadRows;
import org.deskfarm.format.wire.FileSummary;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.PartVectors;
import org.deskfarm.format.wire.Preparation;
import org.deskfarm.format.wire.Salvage;
import org.deskfarm.format.wire.SalvagedFiles;
import org.deskfarm.format.wire.StoreRecord;
import org.deskfarm.format.wire.TableChange;
import org.deskfarm.format.wire.TableFile;
import org.deskfarm.format.wire.TablePart;
import org.deskfarm.format.wire.TableWrite;
import org.deskfarm.format.wire.TaggedFile;
import org.deskfarm.format.wire.TaggedFolder;

/** Ann's statements on a catalogue. Each part has 100 rows in one object, which no PC holds. */
final class TableHistory {
  static final Identity ANN = TypedStore.user("ann");

  /** A statement's files, as their tags would tell of them. */
  record Commit(long date, List<NamedFile> files) {}

  final TypedStore store = new TypedStore();
  long job;
  private long date = 1_000;

  Catalogue catalogue() {
    return store.catalogue;
  }

  Commit insert(String path) {
    return commit(path, new BitSet(), List.of(part()));
  }

  Commit rewrite(String path, int part) {
    var retired = new BitSet();
    retired.set(part);
    return commit(path, retired, List.of(part()));
  }

  Commit delete(String path, int part, int deadRows) {
    var vectors = PartVectors.newBuilder().addParts(part).addDead(deadRows).addDigests(1);
    return commit(path, new BitSet(), List.of(file(TableFile.newBuilder().setVectors(vectors))));
  }

  /** Of a key that no part has. It spares the versions at these paths. */
  Commit erase(String path, String... spared) {
    var change = TableChange.newBuilder().setLineage(table(path).lineage());
    change.getLineageBuilder().addErasures(date);
    for (String version : spared) {
      TableFolder kept = requireNonNull(TableFolder.of(catalogue().names.findReadable(version)));
      change
          .getLineageBuilder()
          .addKeptBuilder()
          .setPath(version)
          .setCommit(kept.head().getCommit());
    }
    return commit(path, change, List.of(file(TableFile.newBuilder().setErasedKeys(true))));
  }

  /** For the object of each part that a query would read: its dead rows. Empty if it is refused. */
  Optional<Map<Long, Integer>> rows(String path) {
    try {
      FileList files = catalogue().selection(ANN).input(List.of(path)).files();
      Map<Long, Integer> rows = new TreeMap<>();
      for (int file = 0; file < files.count(); file++) {
        if (files.manifest(file).inTable() == TableFile.KindCase.PART) {
          DeadRows dead = files.deadRows(file);
          rows.put(files.manifest(file).object(0), dead == null ? 0 : dead.getCount());
        }
      }
      return Optional.of(rows);
    } catch (Refused _) {
      return Optional.empty();
    }
  }

  TableFolder table(String path) {
    return requireNonNull(TableFolder.of(catalogue().names.find(path)));
  }

  BrokenTables broken() {
    return new BrokenTables(Map.of("/", catalogue().names.get("/")), catalogue().names);
  }

  /** Of the table /t. Returns what the administrator is told. */
  String salvage(List<Commit> commits) {
    var salvage = Salvage.newBuilder().setMendTables(true);
    for (Commit commit : commits) {
      SalvagedFiles.Builder found =
          salvage.addFoundBuilder().addFolders(folder("t", TaggedTree.TOP));
      for (NamedFile file : commit.files) {
        List<String> names = Paths.names(file.getPath());
        if (names.size() > 1) {
          found.addFolders(folder(names.getFirst(), folder("t", 0).getId()));
        }
        found.addFiles(
            TaggedFile.newBuilder()
                .setName(names.getLast())
                .setParent(folder(names.size() > 1 ? names.getFirst() : "t", 0).getId())
                .setOwner("ann")
                .setCreatedMillis(commit.date)
                .setManifest(file.getManifest()));
      }
    }
    var record = StoreRecord.newBuilder().setSalvage(salvage).build();
    return catalogue().apply(record, TypedStore.user("it"), ++date).getStore().getNotice();
  }

  private static TaggedFolder.Builder folder(String name, long parent) {
    return TaggedFolder.newBuilder()
        .setId(Inode.hashed(7, name))
        .setName(name)
        .setParent(parent)
        .setOwner("ann");
  }

  private Manifest part() {
    return file(TableFile.newBuilder().setPart(TablePart.getDefaultInstance()));
  }

  private Manifest file(TableFile.Builder kind) {
    int lease = catalogue().leases.open();
    catalogue().leases.close(lease);
    var object = ObjectRef.newBuilder().setId(ObjectIds.first(lease)).setSize(10);
    return Manifest.newBuilder()
        .setKey(ByteString.copyFrom(new byte[32]))
        .setSize(10)
        .addChunks(Chunk.newBuilder().setObject(object).setLength(10))
        .setSummary(FileSummary.newBuilder().setRows(100))
        .setTable(kind)
        .build();
  }

  private Commit commit(String path, BitSet retired, List<Manifest> written) {
    return commit(path, TableChange.newBuilder().addAllRetired(ChunkRuns.runs(retired)), written);
  }

  private Commit commit(String path, TableChange.Builder draft, List<Manifest> written) {
    Catalogue catalogue = catalogue();
    catalogue.setDate(++date);
    boolean exists = catalogue.exists(path);
    TableChange change =
        draft
            .setBaseCommit(exists ? table(path).head().getCommit() : 0)
            .setSubmittedMillis(date)
            .build();
    catalogue.tables().check(path, change);
    TableWrite write = exists ? TableWrite.CHANGES_TABLE : TableWrite.MAKES_TABLE;
    catalogue.reserve(
        catalogue.planOutput(path, ANN, false, write).toBuilder().setJob(++job).build(), ANN);
    written.forEach(
        file ->
            catalogue.holdings.add(
                file.getChunks(0).getObject(), ObjectPurpose.UNCOMMITTED, List.of()));
    List<NamedFile> files =
        catalogue
            .tables()
            .files(
                path,
                change,
                new TableCommits.Written(job, written, Manifest.getDefaultInstance(), false));
    catalogue.publish(path, "ann", files, Preparation.getDefaultInstance());
    written.forEach(catalogue.holdings::release);
    return new Commit(date, files);
  }
}
