package org.deskfarm.transfer;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import org.deskfarm.format.object.ObjectWriter;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.net.BulkStream;

/** Frames a sum as a parity object. No holder accepts it unless it is finished. */
public final class ParityObject {
  private final ObjectWriter writer;

  public ParityObject(long id, BulkStream.Sink sink) throws IOException {
    writer = ObjectWriter.parity(id, new SinkChannel(sink));
  }

  /** The object that a sum of this length makes. */
  public static ObjectRef ref(long id, long length) {
    return ObjectRef.newBuilder().setId(id).setSize(ObjectWriter.paritySize(length)).build();
  }

  /** Takes the next block, which lies in an array. */
  public void write(ByteBuffer sum) throws IOException {
    writer.write(sum.array(), sum.arrayOffset() + sum.position(), sum.remaining());
  }

  public void finish() throws IOException {
    writer.endSection();
    writer.finish();
  }

  private record SinkChannel(BulkStream.Sink sink) implements WritableByteChannel {
    @Override
    public int write(ByteBuffer bytes) throws IOException {
      int count = bytes.remaining();
      sink.accept(bytes.duplicate());
      bytes.position(bytes.limit());
      return count;
    }

    @Override
    public boolean isOpen() {
      return true;
    }

    @Override
    public void close() {}
  }
}
