package org.deskfarm.client.get;

import java.util.ArrayList;
import java.util.List;
import org.deskfarm.core.store.state.Paths;
import org.deskfarm.format.text.CommitMarkers;
import org.deskfarm.format.text.InputNames;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.OpenedFiles;

/**
 * The files that a job would read, of those that a name or a pattern gives.
 *
 * @param leftOut the other paths, litter aside
 */
public record InputFiles(List<NamedFile> files, List<String> leftOut) {
  public static InputFiles of(OpenedFiles opened) throws NotATable {
    List<NamedFile> files = new ArrayList<>();
    int depth = Paths.names(opened.getBase()).size();
    List<String> hidden = new ArrayList<>();
    List<String> signs = new ArrayList<>(opened.getTableLogsList());
    for (NamedFile file : opened.getFilesList()) {
      List<InputNames.Kind> kinds =
          Paths.names(file.getPath()).stream().skip(depth).map(InputNames::kindOf).toList();
      if (kinds.stream().allMatch(InputNames.Kind.INPUT::equals)) {
        files.add(file);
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
    return new InputFiles(files, hidden);
  }
}
