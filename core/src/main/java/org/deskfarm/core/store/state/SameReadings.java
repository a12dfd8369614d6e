package org.deskfarm.core.store.state;

import java.util.ArrayList;
import java.util.List;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.TaggedFile;
import org.deskfarm.format.wire.TextOptions;
import org.jspecify.annotations.Nullable;

/** Lists reading options once for a run of files: thousands may share some with many columns. */
public final class SameReadings {
  private @Nullable TextOptions last;

  /** Takes the files of one list in turn. */
  public TaggedFile fold(TaggedFile file) {
    Manifest manifest = file.getManifest();
    boolean same = manifest.hasReading() && manifest.getReading().equals(last);
    last = manifest.hasReading() ? manifest.getReading() : null;
    if (!same) {
      return file;
    }
    var bare = manifest.toBuilder().clearReading();
    return file.toBuilder().setSameReading(true).setManifest(bare).build();
  }

  public static List<TaggedFile> unfold(List<TaggedFile> folded) {
    List<TaggedFile> files = new ArrayList<>(folded.size());
    for (TaggedFile file : folded) {
      if (file.getSameReading() && !files.isEmpty()) {
        var reading = files.getLast().getManifest().getReading();
        var manifest = file.getManifest().toBuilder().setReading(reading);
        files.add(file.toBuilder().clearSameReading().setManifest(manifest).build());
      } else {
        files.add(file);
      }
    }
    return files;
  }
}
