package org.deskfarm.client.sync;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.deskfarm.client.Names;
import org.deskfarm.client.put.Comparison;
import org.deskfarm.client.put.SourceFile;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.store.state.PackedManifest;
import org.deskfarm.core.store.state.Paths;
import org.deskfarm.format.wire.FileVerdict;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.Refusal;
import org.deskfarm.format.wire.StampedFile;
import org.deskfarm.transfer.Transfers;
import org.jspecify.annotations.Nullable;

/** Finds the files of a sync whose bytes are stored already, under their own names or others. */
final class StoredTwins {
  private final Names names;
  private final Transfers transfers;
  private final String folder;
  private final SyncPlan plan;

  /** By name: the stored files that may have to be compared. They are opened when the first is. */
  private @Nullable Map<String, NamedFile> opened;

  StoredTwins(Names names, Transfers transfers, String folder, SyncPlan plan) {
    this.names = names;
    this.transfers = transfers;
    this.folder = folder;
    this.plan = plan;
  }

  /**
   * A file that was only touched, or that a put stored, keeps its place in kept states and tokens.
   */
  Set<SourceFile> sameAsStored(List<SourceFile.Rereadable> files)
      throws IOException, InterruptedException {
    Map<SourceFile, NamedFile> pairs = new LinkedHashMap<>();
    for (SourceFile file : files) {
      StampedFile twin = plan.possibleTwin(file);
      NamedFile now = twin == null ? null : opened().get(file.name());
      if (twin != null
          && now != null
          && PackedManifest.startOf(now.getManifest()) == twin.getStart()) {
        pairs.put(file, now);
      }
    }
    return pairs.isEmpty() ? Set.of() : new HashSet<>(Comparison.same(pairs, transfers));
  }

  /** A day would have such a file's rows twice, since its old name stays in the store. */
  void holdBackIfRenamed(SyncStep step) throws IOException, InterruptedException {
    for (SourceFile.Rereadable file : step.due) {
      List<NamedFile> stored = new ArrayList<>();
      for (StampedFile likely : plan.possibleOriginals(file).toList()) {
        NamedFile now = opened().get(likely.getName());
        if (now != null && !isOnlyAHeader(now.getManifest())) {
          stored.add(now);
        }
      }
      NamedFile old = Comparison.twinAmong(file, stored, transfers);
      if (old != null && sameAsStored(List.of(file)).isEmpty()) {
        step.faults.put(
            file.name(),
            new IOException(
                "%s has just the bytes of %s, which the source now lacks. If it was renamed, remove that with `deskfarm rm`; if both count, store this one with `put`"
                    .formatted(file.origin(), old.getPath())));
      }
    }
  }

  /** So it may if the file was corrected as well, or if the day was cut into fewer parts. */
  void holdBackIfReworked(SyncStep step) throws IOException, InterruptedException {
    for (SourceFile.Rereadable file : step.due) {
      NamedFile lacked = step.isHeldBack() ? null : firstWithRows(plan.possibleForerunners(file));
      if (lacked != null && sameAsStored(List.of(file)).isEmpty()) {
        step.faults.putIfAbsent(
            file.name(),
            new IOException(
                "%s is new or changed, and may repeat the rows of %s, which the source now lacks. If it takes that file's place, remove that with `deskfarm rm`; if both count, add --keep-both"
                    .formatted(file.origin(), lacked.getPath())));
      }
    }
  }

  private @Nullable NamedFile firstWithRows(List<StampedFile> files)
      throws IOException, InterruptedException {
    for (StampedFile file : files) {
      NamedFile now = opened().get(file.getName());
      if (now != null && !isOnlyAHeader(now.getManifest())) {
        return now;
      }
    }
    return null;
  }

  /** Any two exports of a day without business are alike, and no row can count twice. */
  private static boolean isOnlyAHeader(Manifest file) {
    FileVerdict verdict = file.getSummary().getVerdict();
    return file.getSummary().getRows() == 0
        && verdict.getDelimiter() != 0
        && !verdict.getHeaderUnproven();
  }

  private Map<String, NamedFile> opened() throws IOException, InterruptedException {
    if (opened == null) {
      List<String> wanted =
          Stream.concat(plan.steps.values().stream().flatMap(this::toCompare), forerunners())
              .map(name -> Paths.join(folder, name))
              .toList();
      String common = wanted.getFirst();
      for (String path : wanted) {
        while (!Paths.within(path, common)) {
          common = Paths.parent(common);
        }
      }
      opened = new HashMap<>();
      int depth = Paths.names(folder).size();
      for (NamedFile file : open(common, wanted)) {
        opened.put(Paths.names(file.getPath()).stream().skip(depth).collect(joining("/")), file);
      }
    }
    return opened;
  }

  /** All of a folder at once, unless it has a guest's closed output, which is then left aside. */
  private List<NamedFile> open(String above, List<String> wanted)
      throws IOException, InterruptedException {
    try {
      return names.openWithText(above).getFilesList();
    } catch (Refused refused) {
      if (refused.reason() != Refusal.Reason.FORBIDDEN || wanted.contains(above)) {
        throw refused;
      }
    }
    int depth = Paths.names(above).size();
    List<NamedFile> files = new ArrayList<>();
    for (var part :
        wanted.stream().collect(groupingBy(path -> Paths.names(path).get(depth))).entrySet()) {
      files.addAll(open(Paths.join(above, part.getKey()), part.getValue()));
    }
    return files;
  }

  /** A day's files share one list, which is gone through once. */
  private Stream<String> forerunners() {
    Set<List<StampedFile>> lists = Collections.newSetFromMap(new IdentityHashMap<>());
    for (SyncStep step : plan.steps.values()) {
      step.due.forEach(file -> lists.add(plan.possibleForerunners(file)));
    }
    return lists.stream().flatMap(List::stream).map(StampedFile::getName);
  }

  private Stream<String> toCompare(SyncStep step) {
    return Stream.concat(
        step.due.stream().filter(file -> plan.possibleTwin(file) != null).map(SourceFile::name),
        step.due.stream().flatMap(plan::possibleOriginals).distinct().map(StampedFile::getName));
  }
}
