package org.deskfarm.client.direct;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.deskfarm.format.object.ByteSource;
import org.deskfarm.format.object.ObjectIndex;
import org.deskfarm.format.object.SectionReader;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.DirectResult;
import org.deskfarm.format.wire.DirectTask;
import org.deskfarm.format.wire.Extent;
import org.deskfarm.format.wire.TaskOutput;

/** The sealed output of one query's tasks. Only the client keeps it, so no departure loses any. */
final class HeldObjects {
  private static final long MOST_BYTES = 12_000_000;
  private static final int BODY = 1;

  private final Map<Long, ByteString> objects = new HashMap<>();
  private long bytes;

  synchronized TaskOutput keep(DirectResult result) throws NeedsJob {
    TaskOutput output = result.getOutput();
    for (int at = 0; at < result.getObjectsCount(); at++) {
      long id =
          (output.getRunsCount() > 0
                  ? output.getRuns(at).getObject()
                  : output.getChunks(at).getObject())
              .getId();
      objects.put(id, result.getObjects(at));
      bytes += result.getObjects(at).size();
    }
    if (bytes > MOST_BYTES) {
      throw new NeedsJob("its tasks give too many rows");
    }
    return output;
  }

  synchronized boolean has(long id) {
    return objects.containsKey(id);
  }

  /** Adds some sections of an object to what a task carries, and says where they lie. */
  Extent.Builder carry(long id, int first, int count, DirectTask.Builder task) throws IOException {
    ByteString object = get(id);
    var index = ObjectIndex.read(id, ByteSource.of(object.asReadOnlyByteBuffer()), object.size());
    int start = (int) index.position(first);
    int length = (int) index.length(first, count);
    int position = task.getCarried().size();
    task.setCarried(task.getCarried().concat(object.substring(start, start + length)));
    return Extent.newBuilder().setObject(id).setPosition(position).setLength(length);
  }

  /** The blocks in these chunks, one after another. */
  InputStream blocks(List<Chunk> chunks, ByteString key) throws IOException {
    List<InputStream> bodies = new ArrayList<>();
    for (Chunk chunk : chunks) {
      ByteString object = get(chunk.getObject().getId());
      bodies.add(
          SectionReader.ofObject(
                  chunk.getObject().getId(),
                  key.toByteArray(),
                  BODY,
                  ByteSource.of(object.asReadOnlyByteBuffer()),
                  object.size())
              .asStream());
    }
    return new SequenceInputStream(Collections.enumeration(bodies));
  }

  private synchronized ByteString get(long id) {
    return requireNonNull(objects.get(id));
  }
}
