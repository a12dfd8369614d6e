package org.deskfarm.cli.jobs;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import org.deskfarm.client.Progress;
import org.deskfarm.client.Store;
import org.deskfarm.engine.input.scan.LineBreakSign;
import org.deskfarm.format.text.OptionWords;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.OpenedFiles;
import org.deskfarm.format.wire.TextOptions;
import org.jspecify.annotations.Nullable;

/** How a stored file reaches a task's folder, by the prefix of its name in {@code --files}. */
enum StoredForm {
  /** Its bytes, unless they don't mean what they say. */
  UNSAID("store:"),
  BYTES("bytes:"),
  /** As {@code get --table} gives it. */
  TABLE("table:");

  private final String prefix;

  StoredForm(String prefix) {
    this.prefix = prefix;
  }

  /** Null for a local file. */
  static @Nullable StoredForm of(String path) {
    return Arrays.stream(values())
        .filter(form -> path.startsWith(form.prefix))
        .findAny()
        .orElse(HadoopPaths.isInHdfs(path) ? UNSAID : null);
  }

  String remote(String path) {
    return HadoopPaths.inStore(path.replaceFirst("^" + prefix, ""));
  }

  /** Copies the files to a new local path. */
  void fetch(Store store, OpenedFiles opened, Path local) throws IOException, InterruptedException {
    if (this == TABLE) {
      store.table(opened, local, TextOptions.getDefaultInstance(), Progress.IGNORED);
      return;
    } else if (this == UNSAID) {
      for (NamedFile file : opened.getFilesList()) {
        requireFaceValue(file, opened.getBase());
      }
    }
    store.get(opened, local, Progress.IGNORED);
  }

  /**
   * A script may expect 1.200,50 or 1200.5, and would misread the other in silence. Options that
   * only describe the file's layout leave its rows and values as the script's author sees them.
   */
  private static void requireFaceValue(NamedFile file, String named) throws IOException {
    if (LineBreakSign.stoodForAny(file.getManifest().getReading().getLineBreakSigns())) {
      throw new IOException(
          ("%s has signs for its fields' line breaks, which a task that opens it would take for"
                  + " text. Ship table:%s for plain CSV, or bytes:%2$s for the bytes as they are")
              .formatted(file.getPath(), named));
    }
    String applied =
        OptionWords.of(
            file.getManifest().getReading().toBuilder()
                .clearDelimiter()
                .clearQuoting()
                .clearColumns()
                .clearTypes()
                .clearIndexColumns()
                .clearHasHeader()
                .clearShortRows()
                .clearAllowed()
                .build());
    if (!applied.isEmpty()) {
      throw new IOException(
          ("%s is read with `%s`, which a task that opens it wouldn't know. Ship table:%s for plain"
                  + " CSV with those options applied, or bytes:%3$s for the bytes as they are")
              .formatted(file.getPath(), applied, named));
    }
  }
}
