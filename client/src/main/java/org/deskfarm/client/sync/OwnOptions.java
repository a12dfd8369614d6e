package org.deskfarm.client.sync;

import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.deskfarm.client.put.PutReadings;
import org.deskfarm.client.put.SourceFile;
import org.deskfarm.core.store.state.Days;
import org.deskfarm.core.store.state.Paths;
import org.deskfarm.format.text.OptionMerge;
import org.deskfarm.format.text.OptionWords;
import org.deskfarm.format.wire.StampedFile;
import org.deskfarm.format.wire.TextOptions;
import org.jspecify.annotations.Nullable;

/**
 * Tells files that were given options of their own from a folder whose options are being corrected.
 * A correction that is half done leaves two sets of options too, but {@linkplain Stamp stamps} show
 * that syncs of this very folder gave both.
 */
final class OwnOptions {
  private final StoredFolder stored;
  private final Map<String, SourceFile.Rereadable> found;
  private final PutReadings given;

  private final Set<TextOptions> readings = new HashSet<>();

  /** Of the files that aren't known to have them from a sync of this whole folder. */
  private final Set<TextOptions> foreignReadings = new HashSet<>();

  /** By {@link #placeOf}: a file with options of its own that a new one there may replace. */
  private final Map<String, StampedFile> leaving = new HashMap<>();

  OwnOptions(StoredFolder stored, Map<String, SourceFile.Rereadable> found, PutReadings given) {
    this.stored = stored;
    this.found = found;
    this.given = given;
    if (stored.files.values().stream()
        .map(StampedFile::getReading)
        .distinct()
        .noneMatch(given::contradictUnasked)) {
      return;
    }
    for (StampedFile file : stored.files.values()) {
      if (file.getSize() > 0 && SyncPlan.isData(file.getName())) {
        readings.add(file.getReading());
        if (stampedDepth(file) < Stamp.depthOf(file.getName())) {
          foreignReadings.add(file.getReading());
        }
      }
    }
  }

  /** Of a stored file that the sync would remove. */
  void leaves(StampedFile file) {
    if (SyncPlan.isData(file.getName()) && areOwn(file)) {
      leaving.put(placeOf(file.getName()), file);
    }
  }

  /** Why the source's file of this name mustn't be given the sync's options, or null. */
  @Nullable IOException objection(String name) {
    StampedFile old = stored.files.get(name);
    if (old == null && !leaving.isEmpty() && SyncPlan.isData(name)) {
      old = leaving.get(placeOf(name));
    }
    return old == null || !areOwn(old)
        ? null
        : new IOException(
            "%s has options of its own, %s. To keep them, leave it out of this sync; to give it these instead, add --drop-options"
                .formatted(
                    Paths.join(stored.path, old.getName()), OptionWords.of(old.getReading())));
  }

  private boolean areOwn(StampedFile file) {
    if (readings.isEmpty() || !given.contradictUnasked(file.getReading())) {
      return false;
    }
    int depth = stampedDepth(file);
    boolean ofThisFolder = depth >= Stamp.depthOf(file.getName());
    boolean syncedAlone = depth > 0 && !ofThisFolder;
    return syncedAlone
        || (ofThisFolder ? foreignReadings : readings)
            .stream().anyMatch(other -> !OptionMerge.areAlike(other, file.getReading()));
  }

  private int stampedDepth(StampedFile file) {
    SourceFile.Rereadable source = found.get(file.getName());
    Stamp stamp = source == null ? null : Stamp.on(file, source);
    return stamp == null || !stamp.asGiven() ? 0 : stamp.depth();
  }

  /** Its day, or else its folder. */
  private String placeOf(String name) {
    int day = stored.dayOf(name);
    return day == Days.UNDATED ? StoredFolder.parentOf(name) : "/" + day;
  }
}
