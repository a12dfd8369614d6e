package org.deskfarm.core.store.state;

import java.util.ArrayList;
import java.util.List;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.TaggedFile;

/** Lists reading options and columns once for a run of files: thousands may share large ones. */
public final class SameReadings {
  private Manifest last = Manifest.getDefaultInstance();

  /** Takes the files of one list in turn. */
  public TaggedFile fold(TaggedFile file) {
    Manifest manifest = file.getManifest();
    TaggedFile.Builder folded = file.toBuilder();
    if (manifest.hasReading()
        && last.hasReading()
        && manifest.getReading().equals(last.getReading())) {
      folded.setSameReading(true).getManifestBuilder().clearReading();
    }
    if (!manifest.getColumns().isEmpty() && manifest.getColumns().equals(last.getColumns())) {
      folded.setSameColumns(true).getManifestBuilder().clearColumns();
    }
    last = manifest;
    return folded.build();
  }

  public static List<TaggedFile> unfold(List<TaggedFile> folded) {
    List<TaggedFile> files = new ArrayList<>(folded.size());
    for (TaggedFile file : folded) {
      TaggedFile.Builder whole = file.toBuilder();
      if (file.getSameReading() && !files.isEmpty()) {
        whole
            .clearSameReading()
            .getManifestBuilder()
            .setReading(files.getLast().getManifest().getReading());
      }
      if (file.getSameColumns() && !files.isEmpty()) {
        whole
            .clearSameColumns()
            .getManifestBuilder()
            .setColumns(files.getLast().getManifest().getColumns());
      }
      files.add(whole.build());
    }
    return files;
  }
}
