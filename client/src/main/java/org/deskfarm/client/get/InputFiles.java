package org.deskfarm.client.get;

import java.util.ArrayList;
import java.util.List;
import org.deskfarm.core.store.state.OpenedVersion;
import org.deskfarm.core.store.state.Paths;
import org.deskfarm.format.declared.TableNames;
import org.deskfarm.format.text.CommitMarkers;
import org.deskfarm.format.text.InputNames;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.OpenedFiles;
import org.deskfarm.format.wire.TableFile;

/**
 * The files that a job would read, of those that a name or a pattern gives.
 *
 * @param leftOut the other paths, litter aside
 * @param sideFiles those of declared tables, which a job has among its files and doesn't read
 */
public record InputFiles(List<NamedFile> files, List<String> leftOut, List<NamedFile> sideFiles) {
  public static InputFiles of(OpenedFiles opened) throws NotATable {
    List<NamedFile> files = new ArrayList<>();
    int depth = Paths.names(opened.getBase()).size();
    List<String> hidden = new ArrayList<>();
    List<String> signs = new ArrayList<>(opened.getTableLogsList());
    List<NamedFile> sideFiles = new ArrayList<>();
    String table = "";
    for (NamedFile file : opened.getFilesList()) {
      TableFile.KindCase inTable = file.getManifest().getTable().getKindCase();
      String judged =
          switch (inTable) {
            case HEAD, LOADS -> Paths.parent(file.getPath());
            case VECTORS, ERASED_KEYS -> Paths.parent(Paths.parent(file.getPath()));
            default -> file.getPath();
          };
      table = inTable == TableFile.KindCase.HEAD ? judged : table;
      List<InputNames.Kind> kinds =
          Paths.names(judged).stream().skip(depth).map(InputNames::kindOf).toList();
      if (kinds.stream().allMatch(InputNames.Kind.INPUT::equals)) {
        if (kinds.size() > 1 && InputNames.isOfIceberg(file.getPath())) {
          signs.add(file.getPath());
        }
        if (inTable == TableFile.KindCase.PART && !Paths.parent(file.getPath()).equals(table)) {
          throw new NotATable(TableNames.whyOrphaned(file.getPath()));
        } else if (!file.getManifest().getTable().getHead().getDefinition().getView().isEmpty()) {
          if (opened.getInSnapshot() && Paths.names(table).size() == depth) {
            throw new NotATable(
                "%s is a view in a snapshot, and would read its tables as they are today. Name the snapshot's tables in its query: %s"
                    .formatted(
                        table, file.getManifest().getTable().getHead().getDefinition().getView()));
          }
          throw new ViewFound(
              table,
              Paths.names(table).size() == depth ? file.getManifest().getTable().getHead() : null,
              OpenedVersion.of(opened));
        } else if (TableNames.isSideFile(inTable) && Paths.names(judged).size() >= depth) {
          sideFiles.add(file);
        } else if (inTable != TableFile.KindCase.LOADS) {
          files.add(file);
        }
      } else if (!kinds.contains(InputNames.Kind.LITTER)) {
        hidden.add(file.getPath());
      } else if (CommitMarkers.isName(Paths.name(file.getPath()))
          && kinds.stream().filter(kind -> kind != InputNames.Kind.INPUT).count() == 1) {
        signs.add(file.getPath());
      }
    }
    signs.addAll(hidden);
    String objection = InputNames.objectionToLeavingOut(signs);
    if (objection != null) {
      throw new NotATable(objection);
    }
    if (files.isEmpty()) {
      throw new NotATable(
          opened.getBase()
              + " has no files to read"
              + (hidden.isEmpty() ? "" : "; " + hidden.getFirst() + " is hidden, and left out"));
    }
    return new InputFiles(files, hidden, sideFiles);
  }
}
