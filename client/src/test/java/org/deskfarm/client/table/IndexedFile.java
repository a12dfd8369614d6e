package org.deskfarm.client.table;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import org.deskfarm.engine.input.infer.ChunkIndexer;
import org.deskfarm.engine.input.infer.FileSchema;
import org.deskfarm.engine.input.scan.Source;
import org.deskfarm.format.object.ByteSource;
import org.deskfarm.format.object.ObjectBuffer;
import org.deskfarm.format.object.ObjectIndex;
import org.deskfarm.format.schema.IndexSections;
import org.deskfarm.format.text.ChunkCutter;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.TextOptions;
import org.deskfarm.transfer.ObjectSlice;

/** A file in memory, as a put would store it. */
record IndexedFile(NamedFile file, Map<Long, ObjectBuffer> objects) {
  private static final byte[] KEY = new byte[32];

  static IndexedFile of(byte[] text, int chunkSize, TextOptions options) throws IOException {
    return of(text, chunkSize, options, IndexSections.VERSION);
  }

  static IndexedFile of(byte[] text, int chunkSize, TextOptions options, int version)
      throws IOException {
    var manifest =
        Manifest.newBuilder()
            .setKey(ByteString.copyFrom(KEY))
            .setSize(text.length)
            .setReading(options);
    var indexer = new ChunkIndexer();
    Map<Long, ObjectBuffer> objects = new HashMap<>();
    try (var cutter =
        new ChunkCutter(
            chunkSize,
            cut -> {
              var sealed = new ObjectBuffer(256);
              Chunk chunk = cut.seal(objects.size() + 1L, KEY, sealed);
              objects.put(chunk.getObject().getId(), sealed);
              manifest.addChunks(chunk);
              indexer.expect(chunk);
            })) {
      cutter.write(text);
    }
    FileSchema schema = FileSchema.judge(Source.ofBytes("/t", text), options, indexer);
    int last = manifest.getChunksCount() - 1;
    IndexSections made = requireNonNull(indexer.take());
    manifest.setChunks(
        last,
        new IndexSections(made.index().toBuilder().setVersion(version).build(), made.filters())
            .appendTo(manifest.getChunks(last), KEY, requireNonNull(objects.get(last + 1L))));
    manifest.setColumns(schema.storedColumns()).setSummary(schema.summary());
    return new IndexedFile(
        NamedFile.newBuilder().setPath("/t").setManifest(manifest).build(), objects);
  }

  Map<ObjectSlice, ByteBuffer> fetch(Collection<ObjectSlice> sections) throws IOException {
    Map<ObjectSlice, ByteBuffer> found = new HashMap<>();
    for (ObjectSlice each : sections) {
      ByteBuffer object = requireNonNull(objects.get(each.object())).bytes();
      var index = ObjectIndex.read(each.object(), ByteSource.of(object), object.limit());
      found.put(
          each,
          object.slice((int) index.position(each.first()), (int) index.length(each.first(), 1)));
    }
    return found;
  }
}
