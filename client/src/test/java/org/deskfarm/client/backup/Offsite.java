package org.deskfarm.client.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.deskfarm.client.backup.BackupRun.Extra;
import org.deskfarm.format.wire.CopyPiece;
import org.deskfarm.format.wire.MomentStart;
import org.jspecify.annotations.Nullable;

/** A backup's folder, and the memory of the PC that writes to it. */
record Offsite(Path folder, Path memory) {
  static Offsite in(Path parent) throws IOException {
    Path own = Files.createTempDirectory(parent, "site");
    return new Offsite(own.resolve("backup"), own.resolve("memory"));
  }

  BackupRun.Done backUp(FakeCluster cluster, Extra... extras)
      throws IOException, InterruptedException {
    return backUp(cluster, new FaultyShare(), extras);
  }

  BackupRun.Done backUp(FakeCluster cluster, Share share, Extra... extras)
      throws IOException, InterruptedException {
    return cluster.backUp(share, folder, memory, extras);
  }

  List<String> moments() throws IOException {
    return new MomentFiles(Share.REAL, folder).list();
  }

  Path moment(String name) {
    return new MomentFiles(Share.REAL, folder).pathOf(name);
  }

  Path chunk(long id) {
    return new ChunkFiles(Share.REAL, folder).pathOf(id);
  }

  /** Fails unless the moment restores. Returns its objects. */
  List<Long> restore(FakeCluster cluster, @Nullable String moment) throws IOException {
    OpenBackup backup = cluster.open(Share.REAL, folder, moment);
    List<Long> ids = new ArrayList<>();
    for (Moment.Needed needed : backup.moment.objects()) {
      assertThat(backup.read(needed)).as("%s of %s", needed.path(), backup.name).isNotNull();
      ids.add(needed.id());
    }
    return ids;
  }

  /** The moments and the chunks. */
  Map<Path, ByteString> contents() throws IOException {
    Map<Path, ByteString> contents = new TreeMap<>();
    for (String part : List.of("catalogues", "objects")) {
      try (Stream<Path> files = Files.walk(folder.resolve(part))) {
        for (Path file : files.filter(Files::isRegularFile).toList()) {
          contents.put(file, ByteString.copyFrom(Files.readAllBytes(file)));
        }
      }
    }
    return contents;
  }

  /** As 0.4.0 wrote it: just the pieces. */
  void rewriteAsVersion1(String name) throws IOException {
    var in = new ByteArrayInputStream(Files.readAllBytes(moment(name)));
    try (var out = Files.newOutputStream(moment(name))) {
      MomentStart start = MomentStart.parseDelimitedFrom(in);
      start.toBuilder().clearEra().build().writeDelimitedTo(out);
      for (int piece = 0; piece < start.getLabel().getBaseParts(); piece++) {
        CopyPiece.parseDelimitedFrom(in).writeDelimitedTo(out);
      }
    }
  }

  /** As if it were written long before any moment. */
  static void age(Path file) throws IOException {
    Files.setLastModifiedTime(file, FileTime.fromMillis(1000));
  }

  static void rot(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length - 60] ^= 1;
    Files.write(file, bytes);
    age(file);
  }
}
