package org.deskfarm.cli;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.deskfarm.client.Cluster;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.object.ByteSource;
import org.deskfarm.format.object.ObjectIndex;
import org.deskfarm.format.object.SectionReader;
import org.deskfarm.format.text.Cut;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.Locate;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.Request;
import org.deskfarm.format.wire.StoreRequest;

/** Looks for a text on all of a cluster's disks and backups, with every key that it was given. */
final class DiskSearch {
  private final Farm farm;
  private final List<Path> folders;
  private final String text;
  private final Map<String, Chunk> keys = new HashMap<>();

  /** Parity from which an object that has the text could be rebuilt. */
  private final Set<String> parity = new HashSet<>();

  DiskSearch(Farm farm, String text, Path... folders) {
    this.farm = farm;
    this.text = text;
    this.folders = List.of(folders);
  }

  /** Keeps the keys of all that is at these paths now, as any reader could. */
  void keepKeys(String... paths) throws Exception {
    try (Cluster client = farm.connect()) {
      for (String path : paths) {
        for (NamedFile file : client.names().open(path).getFilesList()) {
          file.getManifest()
              .getChunksList()
              .forEach(chunk -> keys.put(ObjectIds.name(chunk.getObject().getId()), chunk));
        }
      }
    }
  }

  /** Asks how each object with the text would be rebuilt if its holders were away. */
  int keepParity() throws Exception {
    try (Cluster client = farm.connect()) {
      for (String name :
          hits().stream().map(file -> file.getFileName().toString()).distinct().toList()) {
        long id = HexFormat.fromHexDigitsToLong(name);
        var locate = Locate.newBuilder().addObjects(id);
        farm.holders(id).forEach(peer -> locate.addAvoid(peer.toString()));
        client
            .requests()
            .ask(Request.newBuilder().setStore(StoreRequest.newBuilder().setLocate(locate)))
            .getStore()
            .getLocations()
            .getLocationsList()
            .stream()
            .flatMap(location -> location.getRecipe().getTermsList().stream())
            .map(term -> ObjectIds.name(term.getObject().getId()))
            .filter(block -> !keys.containsKey(block))
            .forEach(parity::add);
      }
    }
    return parity.size();
  }

  List<Path> hits() throws IOException {
    List<Path> hits = new ArrayList<>();
    for (Path folder : folders) {
      Files.walkFileTree(
          folder,
          new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes)
                throws IOException {
              if (attributes.isRegularFile() && gives(file)) {
                hits.add(file);
              }
              return FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFileFailed(Path gone, IOException why) {
              return FileVisitResult.CONTINUE;
            }
          });
    }
    return hits;
  }

  private boolean gives(Path file) throws IOException {
    String name = file.getFileName().toString();
    byte[] bytes;
    try {
      bytes = Files.readAllBytes(file);
    } catch (NoSuchFileException _) {
      return false;
    }
    Chunk chunk = keys.get(name);
    if (chunk != null) {
      ObjectIndex index =
          ObjectIndex.read(
              chunk.getObject().getId(), ByteSource.of(ByteBuffer.wrap(bytes)), bytes.length);
      ByteBuffer body =
          ByteBuffer.wrap(bytes)
              .slice(
                  (int) index.position(Cut.BODY_SECTION), (int) index.length(Cut.BODY_SECTION, 1));
      bytes = SectionReader.ofChunk(chunk, ByteString.EMPTY, Cut.BODY_SECTION, body).readAll();
    }
    return parity.contains(name) || new String(bytes, StandardCharsets.ISO_8859_1).contains(text);
  }
}
