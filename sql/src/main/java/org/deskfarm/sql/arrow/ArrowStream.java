package org.deskfarm.sql.arrow;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.flatbuffers.FlatBufferBuilder;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import org.apache.arrow.flatbuf.Buffer;
import org.apache.arrow.flatbuf.FieldNode;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.MessageHeader;
import org.apache.arrow.flatbuf.MetadataVersion;
import org.apache.arrow.flatbuf.RecordBatch;
import org.deskfarm.format.wire.SqlColumn;
import org.deskfarm.sql.block.RowBlock;

/**
 * Writes blocks in Arrow's streaming format. Nothing is written before the first batch, or the end.
 */
public final class ArrowStream {
  // A batch costs its reader as much as some thousands of rows do.
  private static final int BATCH_ROWS = 65_536;
  private static final int BATCH_BYTES = 4 << 20;

  private static final int CONTINUATION = -1;
  private static final int ALIGNMENT = 8;

  private final List<SqlColumn> described;
  private final List<ArrowColumn> columns;
  private final List<ArrowColumn> flattened;
  private final OutputStream out;
  private boolean begun;

  public ArrowStream(List<SqlColumn> described, OutputStream out) {
    this.described = described;
    this.out = out;
    columns = described.stream().map(ArrowColumn::new).toList();
    flattened = columns.stream().flatMap(ArrowColumn::withMembers).toList();
  }

  /** True if the block filled a batch, which has then been written. */
  public boolean add(RowBlock block) throws IOException {
    for (int place = 0; place < columns.size(); place++) {
      columns.get(place).add(block.columns().get(place));
    }
    boolean full =
        rows() >= BATCH_ROWS
            || flattened.stream().mapToLong(ArrowColumn::bytes).sum() >= BATCH_BYTES;
    if (full) {
      writeBatch();
    }
    return full;
  }

  /** Writes the rows that are left, and the mark of the end. Further blocks begin a new stream. */
  public void finish() throws IOException {
    writeBatch();
    announce(0);
    begun = false;
  }

  /**
   * Readers take a stream that stops between messages for whole. So this begins a message and stops
   * inside it, with the reason.
   */
  public void abandon(String reason) throws IOException {
    byte[] text = reason.getBytes(UTF_8);
    announce(text.length + ALIGNMENT);
    out.write(text);
  }

  /** Those that have not been written yet. */
  public int rows() {
    return columns.getFirst().count();
  }

  private void writeBatch() throws IOException {
    if (!begun) {
      begun = true;
      var builder = new FlatBufferBuilder();
      writeHeader(builder, MessageHeader.Schema, new ArrowSchema(builder).add(described), 0);
    }
    if (rows() == 0) {
      return;
    }
    List<ByteBuffer> body = flattened.stream().flatMap(each -> each.buffers().stream()).toList();
    long length = body.stream().mapToLong(ArrowStream::padded).sum();
    // A flat buffer is built from its end.
    var builder = new FlatBufferBuilder();
    RecordBatch.startNodesVector(builder, flattened.size());
    flattened
        .reversed()
        .forEach(each -> FieldNode.createFieldNode(builder, each.count(), each.nulls()));
    int nodes = builder.endVector();
    RecordBatch.startBuffersVector(builder, body.size());
    long start = length;
    for (ByteBuffer buffer : body.reversed()) {
      start -= padded(buffer);
      Buffer.createBuffer(builder, start, buffer.remaining());
    }
    int batch = RecordBatch.createRecordBatch(builder, rows(), nodes, builder.endVector(), 0, 0);
    writeHeader(builder, MessageHeader.RecordBatch, batch, length);
    for (ByteBuffer buffer : body) {
      write(buffer);
    }
    flattened.forEach(ArrowColumn::clear);
  }

  private void writeHeader(FlatBufferBuilder builder, byte kind, int header, long bodyBytes)
      throws IOException {
    builder.finish(Message.createMessage(builder, MetadataVersion.V5, kind, header, bodyBytes, 0));
    announce(padded(builder.dataBuffer()));
    write(builder.dataBuffer());
  }

  private void announce(int headerBytes) throws IOException {
    write(
        ByteBuffer.allocate(ALIGNMENT)
            .order(ByteOrder.LITTLE_ENDIAN)
            .putInt(CONTINUATION)
            .putInt(headerBytes)
            .flip());
  }

  private void write(ByteBuffer bytes) throws IOException {
    out.write(bytes.array(), bytes.arrayOffset() + bytes.position(), bytes.remaining());
    out.write(new byte[padded(bytes) - bytes.remaining()]);
  }

  private static int padded(ByteBuffer bytes) {
    return Math.ceilDiv(bytes.remaining(), ALIGNMENT) * ALIGNMENT;
  }
}
