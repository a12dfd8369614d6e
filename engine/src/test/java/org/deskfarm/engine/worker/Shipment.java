package org.deskfarm.engine.worker;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.protobuf.ByteString;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.object.ObjectIndex;
import org.deskfarm.format.text.ChunkCutter;
import org.deskfarm.format.wire.Extent;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.ShippedFile;
import org.deskfarm.format.wire.Workload;

/** Shipped files, sealed as a put would seal them. */
final class Shipment {
  private final Path folder;
  private final byte[] key = new byte[32];
  private final List<ShippedFile> files = new ArrayList<>();
  final List<Extent> extents = new ArrayList<>();

  Shipment(Path parent) throws IOException {
    folder = Files.createTempDirectory(parent, "shipment");
  }

  Shipment addJar(Class<?> type) throws Exception {
    String name = type.getName().replace('.', '/') + ".class";
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (JarOutputStream jar = new JarOutputStream(bytes);
        InputStream in = type.getClassLoader().getResourceAsStream(name)) {
      JarEntry entry = new JarEntry(name);
      entry.setTime(0);
      jar.putNextEntry(entry);
      in.transferTo(jar);
    }
    return add("job.jar", bytes.toByteArray());
  }

  Shipment add(String name, byte[] content) throws Exception {
    Manifest.Builder manifest = Manifest.newBuilder().setKey(ByteString.copyFrom(key));
    try (ChunkCutter cutter =
        new ChunkCutter(
            1000,
            cut -> {
              long id = ObjectIds.first(9) + extents.size();
              Path path = folder.resolve(ObjectIds.name(id));
              try (FileChannel file = FileChannel.open(path, CREATE_NEW, WRITE)) {
                manifest.addChunks(cut.seal(id, key, file));
              }
              extents.add(ObjectIndex.extent(id, path, 0, 2));
            })) {
      cutter.write(content, 0, content.length);
    }
    String digest = HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(content));
    files.add(
        ShippedFile.newBuilder().setName(name).setDigest(digest).setManifest(manifest).build());
    return this;
  }

  Workload with(Workload workload) {
    Workload.Builder builder = workload.toBuilder().addAllShipped(extents);
    builder.getTaskBuilder().addAllShipped(files);
    return builder.build();
  }
}
