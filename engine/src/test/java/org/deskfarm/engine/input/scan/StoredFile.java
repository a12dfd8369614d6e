package org.deskfarm.engine.input.scan;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import org.deskfarm.engine.input.infer.FileSchema;
import org.deskfarm.format.object.ByteSource;
import org.deskfarm.format.object.ObjectBuffer;
import org.deskfarm.format.object.ObjectIndex;
import org.deskfarm.format.text.ChunkCutter;
import org.deskfarm.format.text.Splits;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.Extent;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.RecordKind;
import org.deskfarm.format.wire.Workload;

/** A file as a put would store it, and its splits as the coordinator would make them. */
public record StoredFile(Manifest manifest, List<Extent> extents) {
  public static final ByteString KEY = ByteString.copyFrom(new byte[32]);
  static final String PATH = "/in/data.csv";

  /** Packs all the objects into one local file. */
  public static StoredFile put(Path folder, byte[] content, int chunkSize) throws IOException {
    return put(folder, content, chunkSize, 1);
  }

  public static StoredFile put(Path folder, byte[] content, int chunkSize, long firstId)
      throws IOException {
    Path file = folder.resolve("objects");
    Files.deleteIfExists(file);
    var manifest = Manifest.newBuilder().setKey(KEY);
    List<Extent> extents = new ArrayList<>();
    try (var out = FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      var cutter =
          new ChunkCutter(
              chunkSize,
              cut -> {
                long id = firstId + extents.size();
                var object = new ObjectBuffer(256);
                Chunk chunk = cut.seal(id, KEY.toByteArray(), object);
                cut.release();
                var index =
                    ObjectIndex.read(
                        id, ByteSource.of(object.bytes()), chunk.getObject().getSize());
                manifest.addChunks(chunk);
                extents.add(
                    Extent.newBuilder()
                        .setObject(id)
                        .setFile(file.toString())
                        .setPosition(out.position() + index.position(0))
                        .setLength(index.length(0, 2))
                        .build());
                out.write(object.bytes());
              });
      cutter.write(content);
      cutter.close();
      return new StoredFile(manifest.setIndivisible(cutter.indivisible()).build(), extents);
    }
  }

  /** With the verdict that a put stores. Without it, it is as an earlier release stored it. */
  public StoredFile judged(byte[] content) throws IOException {
    FileSchema schema = FileSchema.judge(Source.ofBytes(PATH, content), Records.DEFAULTS);
    return new StoredFile(manifest.toBuilder().setSummary(schema.summary()).build(), extents);
  }

  public List<Source> sources(RecordKind kind, int slices) {
    return sources(PATH, kind, slices);
  }

  public List<Source> sources(String path, RecordKind kind, int slices) {
    var workload = Workload.newBuilder().addAllExtents(extents);
    for (int i = 0; i < manifest.getChunksCount(); i++) {
      List<Chunk> chunks = Splits.chunksOf(manifest, i, kind);
      for (int slice = 0; slice < slices && !chunks.isEmpty(); slice++) {
        workload
            .getTaskBuilder()
            .getMapBuilder()
            .addSplits(
                Splits.of(manifest, manifest.getChunksList(), i, kind)
                    .setPath(path)
                    .setSlice(slice)
                    .setSlices(slices));
      }
    }
    return Source.ofSplits(workload.build());
  }
}
