package org.deskfarm.client.sync;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import org.deskfarm.client.put.SourceFile;
import org.deskfarm.core.store.state.Paths;
import org.deskfarm.format.text.InputNames;
import org.deskfarm.format.wire.StampedFile;

/** Files that change {@linkplain SyncUnit together}, and what is to be done with each. */
final class SyncStep {
  final String key;

  /** All that the source has of them. */
  final List<SourceFile.Rereadable> listed = new ArrayList<>();

  /** Those that are new, or that aren't known to be as they were stored. */
  final List<SourceFile.Rereadable> due = new ArrayList<>();

  /** Of those, by name: only their stamps and places. */
  private final Map<String, StampedFile> stamps = new HashMap<>();

  final List<StampedFile> removed = new ArrayList<>();

  /** By name. Any thread may add one. */
  final Map<String, IOException> faults = new ConcurrentSkipListMap<>();

  /** They stay in the store, though the source lacks them. */
  final List<StampedFile> onlyStored = new ArrayList<>();

  /** For {@code ListedDay.digest}. */
  long storedDigest;

  SyncStep(String key) {
    this.key = key;
  }

  void addDue(SourceFile.Rereadable file, Stamp stamp, long place) {
    due.add(file);
    stamps.put(
        file.name(), StampedFile.newBuilder().setStamp(stamp.of(file)).setPlace(place).build());
  }

  StampedFile stampOf(SourceFile file) {
    return Objects.requireNonNull(stamps.get(file.name()));
  }

  boolean isDay() {
    return SyncUnit.isDay(key);
  }

  /** A day waits for its bad file. Litter, such as an editor's lock, is no part of it. */
  boolean isHeldBack() {
    return isDay() && !faults.keySet().stream().allMatch(SyncStep::isLitter);
  }

  long dueBytes() {
    return due.stream().mapToLong(SourceFile::size).sum();
  }

  static boolean isLitter(String name) {
    return Paths.names(name).stream().anyMatch(InputNames::isStray);
  }
}
