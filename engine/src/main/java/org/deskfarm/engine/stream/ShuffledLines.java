package org.deskfarm.engine.stream;

import static org.deskfarm.engine.shuffle.Layout.Type.TEXT;

import java.io.IOException;
import java.util.List;
import org.deskfarm.engine.shuffle.Layout;
import org.deskfarm.engine.shuffle.RecordCursor;
import org.deskfarm.engine.shuffle.RecordSink;

/** Lines into the shuffle and out of it. A record is a key and a value, after any sort key. */
final class ShuffledLines {
  private static final int SORT_KEY = 0;

  private final StreamingSettings settings;
  private final int keyField;
  private final int valueField;

  ShuffledLines(StreamingSettings settings) {
    this.settings = settings;
    keyField = settings.sortBy.isEmpty() ? 0 : 1;
    valueField = keyField + 1;
  }

  Layout layout() {
    return new Layout(
        keyField == 0 ? List.of(TEXT, TEXT) : List.of(TEXT, TEXT, TEXT), 0, valueField);
  }

  /** Takes a mapper's or a combiner's lines. */
  LineSplitter.Receiver into(RecordSink sink) {
    SortKey sortKey = new SortKey(settings.sortBy, settings.keyFields);
    StreamingSettings.KeyValueSplit split = settings.mapOutput;
    return (line, start, end) -> {
      int keyEnd = split.keyEnd(line, start, end);
      int valueStart = split.fields().after(keyEnd, end);
      if (keyField != SORT_KEY) {
        sortKey.set(line, start, keyEnd);
        sink.setText(SORT_KEY, sortKey.bytes(), 0, sortKey.length());
      }
      sink.setText(keyField, line, start, keyEnd - start);
      sink.setText(valueField, line, valueStart, end - valueStart);
      sink.emit(partitionHash(line, start, keyEnd));
    };
  }

  /** Writes a combiner's or a reducer's input. */
  Scripts.Feed from(RecordCursor records, byte[] separator) {
    return input -> write(records, separator, input);
  }

  private void write(RecordCursor records, byte[] separator, LineWriter input) throws IOException {
    while (records.next()) {
      input.write(records.bytes(), records.offset(keyField), records.length(keyField));
      input.write(separator);
      input.write(records.bytes(), records.offset(valueField), records.length(valueField));
      input.endLine();
    }
  }

  /** Hadoop's own hashes, so that each key lands in the part file where Hadoop would put it. */
  private int partitionHash(byte[] key, int start, int end) {
    if (settings.partitionBy.isEmpty()) {
      return hash(1, key, start, end);
    }
    int hash = 0;
    for (KeyPart part : settings.partitionBy) {
      int from = part.start(settings.keyFields, key, start, end);
      hash = hash(hash, key, from, part.end(settings.keyFields, key, start, end));
    }
    return hash;
  }

  private static int hash(int initial, byte[] bytes, int start, int end) {
    int hash = initial;
    for (int at = start; at < end; at++) {
      hash = 31 * hash + bytes[at];
    }
    return hash;
  }
}
