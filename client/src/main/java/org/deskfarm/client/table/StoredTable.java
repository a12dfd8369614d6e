package org.deskfarm.client.table;

import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.deskfarm.client.get.NotATable;
import org.deskfarm.core.store.state.Paths;
import org.deskfarm.core.store.state.Spellings;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.TableFile;
import org.deskfarm.format.wire.TableHead;
import org.deskfarm.format.wire.TypedColumn;
import org.deskfarm.query.SqlText;
import org.deskfarm.query.SqlTypes;
import org.deskfarm.sql.change.ChangedTable;

/** One version of a declared table, as a client has opened it. */
record StoredTable(String path, TableHead head, TableDescription files) {
  /** Refuses anything else, such as a folder that has a table in it. */
  static StoredTable of(String typed, TableDescription found) throws NotATable {
    for (NamedFile file : found.files()) {
      String folder = Paths.parent(file.getPath());
      if (file.getManifest().getTable().hasHead()
          && Spellings.composed(folder).equals(Spellings.composed(Paths.tidyPattern(typed)))) {
        return new StoredTable(typed, file.getManifest().getTable().getHead(), found);
      }
    }
    throw notDeclared(typed);
  }

  static NotATable notDeclared(String path) {
    return new NotATable(
        "%s holds files as they were put, whose rows can't be changed. Make a table of them first: CREATE TABLE %s AS SELECT * FROM %s"
            .formatted(
                path,
                SqlText.literal(path.replaceAll("(\\.csv|/+)$", "") + "-table"),
                SqlText.literal(path)));
  }

  ChangedTable spelled() {
    return new ChangedTable(path, head.getDefinition());
  }

  List<Manifest> parts() {
    return files.files().stream()
        .map(NamedFile::getManifest)
        .filter(file -> file.getTable().hasPart())
        .toList();
  }

  Optional<String> vectorsPath() {
    return sideFolder(TableFile.KindCase.VECTORS);
  }

  Optional<String> erasedKeysPath() {
    return sideFolder(TableFile.KindCase.ERASED_KEYS);
  }

  private Optional<String> sideFolder(TableFile.KindCase kind) {
    return files.sideFiles().stream()
        .filter(file -> file.getManifest().getTable().getKindCase() == kind)
        .findFirst()
        .map(file -> Paths.parent(file.getPath()));
  }

  /** Whether a key has the same digest in both. */
  boolean isClusteredLike(ChangedTable other) {
    TypedColumn key = spelled().key();
    return head.getDefinition().hasClusterKey()
        && other.definition().hasClusterKey()
        && key.getName().equalsIgnoreCase(other.key().getName())
        && SqlTypes.of(key).equals(SqlTypes.of(other.key()));
  }

  /** The numbers of the parts that have left it, though their vectors haven't. */
  BitSet goneWithVectors() {
    var gone = new BitSet();
    files
        .sideFiles()
        .forEach(
            file -> file.getManifest().getTable().getVectors().getPartsList().forEach(gone::set));
    parts().forEach(part -> gone.clear(part.getTable().getPart().getNumber()));
    return gone;
  }
}
