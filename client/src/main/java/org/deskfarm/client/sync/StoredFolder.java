package org.deskfarm.client.sync;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.deskfarm.core.store.state.Days;
import org.deskfarm.core.store.state.Paths;
import org.deskfarm.core.store.state.Spellings;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.OpenedFiles;
import org.deskfarm.format.wire.StampedFile;
import org.jspecify.annotations.Nullable;

/** The folder that a sync writes to, as it was when that began. */
final class StoredFolder {
  final String path;
  final NavigableMap<String, StampedFile> files = new TreeMap<>();

  /** Its files and folders that have accents, by their composed names. */
  private final Map<String, String> spellings = new HashMap<>();

  StoredFolder(String path, List<StampedFile> listed) {
    this.path = path;
    for (StampedFile file : listed) {
      files.put(file.getName(), file);
      for (String name = file.getName(); !Spellings.isPlain(name); name = parentOf(name)) {
        spellings.put(Spellings.composed(name), name);
      }
    }
  }

  /** A name with its accents written as they are here, since a Mac and a PC may share a source. */
  String spelling(String name) {
    for (String start = name;
        !Spellings.isPlain(start) && !files.containsKey(start);
        start = parentOf(start)) {
      String stored = spellings.get(Spellings.composed(start));
      if (stored != null) {
        return stored + name.substring(start.length());
      }
    }
    return name;
  }

  int dayOf(String name) {
    return Days.of(Paths.join(path, name));
  }

  /** For {@link PutReadings#settled}: the files, with their sizes and how they are read. */
  OpenedFiles readings() {
    var opened = OpenedFiles.newBuilder().setBase(path);
    for (StampedFile file : files.values()) {
      Manifest.Builder manifest =
          opened
              .addFilesBuilder()
              .setPath(Paths.join(path, file.getName()))
              .getManifestBuilder()
              .setSize(file.getSize());
      if (file.hasReading()) {
        manifest.setReading(file.getReading());
      }
    }
    return opened.build();
  }

  /** The name that would be both a file and a folder if this file joined these, or null. */
  static @Nullable String clash(String name, NavigableSet<String> others) {
    String below = others.ceiling(name + "/");
    if (below != null && below.startsWith(name + "/")) {
      return name;
    }
    return Stream.iterate(parentOf(name), above -> !above.isEmpty(), StoredFolder::parentOf)
        .filter(others::contains)
        .findFirst()
        .orElse(null);
  }

  static String parentOf(String name) {
    return name.substring(0, Math.max(0, name.lastIndexOf('/')));
  }
}
