package org.deskfarm.core.jobs.state;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.store.state.Paths;
import org.deskfarm.format.text.JoinedFile;
import org.deskfarm.format.wire.LeftFile;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.format.wire.TaskName;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.format.wire.Winner;
import org.jspecify.annotations.Nullable;

/** The files that a job's winners have left for {@code --keep-files}, as its output names them. */
final class LeftFiles {
  private LeftFiles() {}

  static List<NamedFile> of(SubmitJob spec, List<Winner> winners) {
    List<NamedFile> files = new ArrayList<>();
    for (Winner winner : winners) {
      for (LeftFile file : winner.getOutput().getFilesList()) {
        var content = TaskOutput.newBuilder().addAllChunks(file.getChunksList()).build();
        files.add(
            NamedFile.newBuilder()
                .setPath(folderOf(winner.getTask()) + file.getName())
                .setManifest(JoinedFile.of(List.of(content)).setKey(spec.getKey()))
                .build());
      }
    }
    return files;
  }

  static @Nullable String flaw(SubmitJob spec, List<Winner> winners) {
    return flaw(spec.getOutput(), of(spec, winners), "kept file");
  }

  /** Why some files can't all have their names, which are only the word of tasks; or null. */
  static @Nullable String flaw(String output, List<NamedFile> files, String kind) {
    if (files.size() > Paths.FILES_PER_PUT) {
      return "its tasks kept over " + Paths.FILES_PER_PUT + " files";
    }
    Set<String> paths = new HashSet<>();
    Set<String> folders = new HashSet<>();
    for (NamedFile file : files) {
      String path = Paths.join(output, file.getPath());
      try {
        if (!Paths.tidy(path).equals(path) || !paths.add(path)) {
          return "a " + kind + " can't be called " + path;
        }
      } catch (Refused refused) {
        return "a " + kind + " can't be called " + refused.toMessage().getMessage();
      }
      for (String above = Paths.parent(path); folders.add(above); ) {
        above = Paths.parent(above);
      }
    }
    return paths.stream().anyMatch(folders::contains) ? "a " + kind + " has a folder's name" : null;
  }

  private static String folderOf(TaskName task) {
    return task.hasRange()
        ? String.format(Locale.ROOT, "%s/reduce-%05d/", Paths.KEPT_FILES, task.getRange())
        : String.format(Locale.ROOT, "%s/map-%05d/", Paths.KEPT_FILES, task.getSplits(0));
  }
}
