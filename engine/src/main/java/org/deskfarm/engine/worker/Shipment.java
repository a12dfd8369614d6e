package org.deskfarm.engine.worker;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.deskfarm.format.Digests;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.object.ObjectIndex;
import org.deskfarm.format.text.ChunkCutter;
import org.deskfarm.format.text.Cut;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.Extent;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.ShippedFile;
import org.deskfarm.format.wire.Workload;

/** Ships files with no cluster: seals them into a folder, as a put would. */
public final class Shipment {
  private final Path folder;
  private final int chunkSize;
  private final byte[] key = new byte[32];
  private final List<ShippedFile> files = new ArrayList<>();
  private final List<Extent> extents = new ArrayList<>();

  public Shipment(Path parent, int chunkSize) throws IOException {
    this.chunkSize = chunkSize;
    folder = Files.createTempDirectory(parent, "shipment-");
    new SecureRandom().nextBytes(key);
  }

  public Shipment add(String name, byte[] content) throws IOException {
    return add(ShippedFile.newBuilder().setName(name), content);
  }

  Shipment add(ShippedFile.Builder file, byte[] content) throws IOException {
    Manifest.Builder manifest = Manifest.newBuilder().setKey(ByteString.copyFrom(key));
    try (ChunkCutter cutter = new ChunkCutter(chunkSize, cut -> manifest.addChunks(store(cut)))) {
      cutter.write(content, 0, content.length);
    }
    String digest = HexFormat.of().formatHex(Digests.sha256().digest(content));
    files.add(file.setDigest(digest).setManifest(manifest).build());
    return this;
  }

  /** The workload with these files added. */
  public Workload with(Workload workload) {
    Workload.Builder builder = workload.toBuilder().addAllShipped(extents);
    builder.getTaskBuilder().addAllShipped(files);
    return builder.build();
  }

  private Chunk store(Cut cut) throws IOException {
    long id = ObjectIds.first(1) + extents.size();
    Path path = folder.resolve(ObjectIds.name(id));
    try {
      Chunk chunk = cut.seal(id, key, path);
      extents.add(ObjectIndex.extent(id, path, Cut.HEAD_SECTION, 2));
      return chunk;
    } finally {
      cut.release();
    }
  }
}
