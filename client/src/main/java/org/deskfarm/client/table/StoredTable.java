package org.deskfarm.client.table;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.deskfarm.client.get.NotATable;
import org.deskfarm.core.store.state.Paths;
import org.deskfarm.core.store.state.Spellings;
import org.deskfarm.format.declared.TableNames;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.TableHead;
import org.deskfarm.format.wire.TypedColumn;
import org.deskfarm.query.SqlText;
import org.deskfarm.query.SqlTypes;
import org.deskfarm.sql.change.ChangeQuery;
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

  /**
   * A change rewrites the latest folders, back to the oldest that isn't far larger than all that
   * follow it. So they stay few, and a small change to a large table seldom writes much.
   *
   * @param slightBytes so much may be rewritten at any time
   */
  List<ChangeQuery.Vectors> vectors(long slightBytes) {
    Map<String, Long> sizes =
        files.sideFiles().stream()
            .collect(
                Collectors.groupingBy(
                    file -> Paths.parent(file.getPath()),
                    Collectors.summingLong(file -> file.getManifest().getSize())));
    List<String> folders =
        head.getVectorsList().stream()
            .map(each -> sideFolder(TableNames.vectors(each.getCommit())))
            .toList();
    long later =
        slightBytes + folders.stream().mapToLong(each -> requireNonNull(sizes.get(each))).sum();
    boolean rewritten = false;
    List<ChangeQuery.Vectors> vectors = new ArrayList<>();
    for (String folder : folders) {
      long size = requireNonNull(sizes.get(folder));
      later -= size;
      rewritten |= size <= 2 * later;
      vectors.add(new ChangeQuery.Vectors(folder, rewritten));
    }
    return vectors;
  }

  Optional<String> erasedKeysPath() {
    return head.getErasedKeys().getFiles() == 0
        ? Optional.empty()
        : Optional.of(sideFolder(TableNames.erasedKeys(head.getErasedKeys().getCommit())));
  }

  /** Its path, as the store spells it. */
  private String sideFolder(String name) {
    return Paths.join(Paths.parent(Paths.parent(files.sideFiles().getFirst().getPath())), name);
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
