package org.deskfarm.engine.stream;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.deskfarm.engine.shuffle.RecordLayout.Type.TEXT;

import java.io.IOException;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.deskfarm.engine.shuffle.RecordCursor;
import org.deskfarm.engine.shuffle.RecordLayout;
import org.deskfarm.engine.shuffle.RecordSink;
import org.deskfarm.engine.stream.StreamingSettings.KeyValueSplit;

/**
 * Lines into the shuffle and out of it. A record is a key and a value, after any sort keys. Where
 * the output is to be plain, a last field is empty if the line had no separator.
 */
final class ShuffledLines {
  private static final byte[] SEPARATED = {1};

  private final StreamingSettings settings;

  /** The parts of the key that each leading field is made of. */
  private final List<List<KeyPart>> sortFields;

  private final int keyField;
  private final int valueField;
  private final boolean combinerHasTwoForms;

  /** Whether a key has been seen that would be cut if it were split as a reducer's line. */
  private volatile boolean keysHoldReducersSeparator;

  /** Whether a script was given a separator that its line lacked, and may so pass one on. */
  private volatile boolean fedAddedSeparator;

  ShuffledLines(StreamingSettings settings) {
    this.settings = settings;
    sortFields =
        Stream.of(settings.groupBy, settings.sortBy)
            .filter(parts -> !parts.isEmpty())
            .distinct()
            .toList();
    keyField = sortFields.size();
    valueField = keyField + 1;
    combinerHasTwoForms =
        !settings.combiner.isEmpty()
            && !settings.combinerAsFed.fields().isLike(settings.combinerAsReducer.fields());
  }

  RecordLayout layout() {
    int groupFields = settings.groupBy.isEmpty() ? valueField : 1;
    int fields = valueField + (settings.plainOutput ? 2 : 1);
    return new RecordLayout(Collections.nCopies(fields, TEXT), 0, groupFields, valueField);
  }

  /** Takes a mapper's lines. */
  LineSplitter.Receiver fromMapper(RecordSink sink) {
    var emitter = new Emitter(sink);
    return (line, start, end) -> emitter.split(settings.mapOutput, line, start, end);
  }

  /**
   * Takes a combiner's lines. Of its two forms the one with the shorter key counts, since a value
   * may hold either separator. But where keys hold the reducer's, it can't be trusted to end one,
   * and the form that was fed goes first. A line that fits neither is split as a mapper's.
   */
  LineSplitter.Receiver fromCombiner(RecordSink sink) {
    var emitter = new Emitter(sink);
    boolean fedFirst = !combinerHasTwoForms || keysHoldReducersSeparator;
    return (line, start, end) -> {
      KeyValueSplit form = settings.combinerAsFed;
      int keyEnd = combinedKeyEnd(form, line, start, end);
      if (keyEnd == end || !fedFirst) {
        int otherEnd = combinedKeyEnd(settings.combinerAsReducer, line, start, end);
        if (otherEnd < keyEnd) {
          form = settings.combinerAsReducer;
          keyEnd = otherEnd;
        }
      }
      if (keyEnd < end) {
        int valueStart = form.fields().after(keyEnd, end);
        boolean separated = valueStart < end || !fedAddedSeparator;
        emitter.emit(line, start, keyEnd, line, valueStart, end, separated);
      } else {
        emitter.split(settings.mapOutput, line, start, end);
      }
    };
  }

  /** A key with too few fields was fed with a separator after it, which is not its own. */
  private static int combinedKeyEnd(KeyValueSplit form, byte[] line, int start, int end) {
    int keyEnd = form.keyEnd(line, start, end);
    return keyEnd == end && form.hasValue()
        ? form.fields().beforeTrailingSeparator(line, start, end)
        : keyEnd;
  }

  Aggregate.Pairs pairsInto(RecordSink sink) {
    var emitter = new Emitter(sink);
    return (key, value) -> emitter.emit(key, 0, key.length, value, 0, value.length, true);
  }

  /** Writes each record as a line: its key and, if wanted, a separator and its value. */
  Scripts.Feed lines(RecordCursor records, boolean withValues, byte[] separator) {
    return lines(
        records,
        () -> {
          if (!fedAddedSeparator && hadNoSeparator(records)) {
            fedAddedSeparator = true;
          }
          return withValues;
        },
        separator);
  }

  /** Writes the records as the output of a job that has no reducer. */
  Scripts.Feed output(RecordCursor records) {
    return lines(
        records,
        () -> settings.mapOutput.hasValue() && !hadNoSeparator(records),
        settings.outputSeparator);
  }

  /** That is known only where the output is to be plain. */
  private boolean hadNoSeparator(RecordCursor records) {
    return settings.plainOutput && records.length(valueField + 1) == 0;
  }

  private Scripts.Feed lines(RecordCursor records, BooleanSupplier withValue, byte[] separator) {
    return input -> {
      while (records.next()) {
        input.write(records.bytes(), records.offset(keyField), records.length(keyField));
        if (withValue.getAsBoolean()) {
          input.write(separator);
          input.write(records.bytes(), records.offset(valueField), records.length(valueField));
        }
        input.endLine();
      }
    };
  }

  void aggregate(RecordCursor records, Aggregate aggregate) throws IOException {
    while (records.next()) {
      aggregate.add(copy(records, keyField), copy(records, valueField));
    }
    aggregate.finishKey();
  }

  private static byte[] copy(RecordCursor records, int field) {
    int start = records.offset(field);
    return Arrays.copyOfRange(records.bytes(), start, start + records.length(field));
  }

  private final class Emitter {
    private final RecordSink sink;
    private final SortKey[] sortKeys =
        sortFields.stream()
            .map(parts -> new SortKey(parts, settings.keyFields))
            .toArray(SortKey[]::new);

    Emitter(RecordSink sink) {
      this.sink = sink;
    }

    void split(KeyValueSplit split, byte[] line, int start, int end) throws IOException {
      int keyEnd = split.keyEnd(line, start, end);
      emit(line, start, keyEnd, line, split.fields().after(keyEnd, end), end, keyEnd < end);
    }

    void emit(
        byte[] key,
        int keyStart,
        int keyEnd,
        byte[] value,
        int valueStart,
        int valueEnd,
        boolean separated)
        throws IOException {
      if (combinerHasTwoForms
          && !keysHoldReducersSeparator
          && settings.combinerAsReducer.keyEnd(key, keyStart, keyEnd) < keyEnd) {
        keysHoldReducersSeparator = true;
      }
      for (int field = 0; field < sortKeys.length; field++) {
        SortKey sortKey = sortKeys[field];
        sortKey.set(key, keyStart, keyEnd);
        sink.setText(field, sortKey.bytes(), 0, sortKey.length());
      }
      sink.setText(keyField, key, keyStart, keyEnd - keyStart);
      sink.setText(valueField, value, valueStart, valueEnd - valueStart);
      if (settings.plainOutput) {
        sink.setText(valueField + 1, SEPARATED, 0, separated ? 1 : 0);
      }
      sink.emit(partitionHash(key, keyStart, keyEnd));
    }
  }

  /** Hadoop's own hashes, so that each key lands in the part file where Hadoop would put it. */
  private int partitionHash(byte[] key, int start, int end) {
    if (settings.partitionBy.isEmpty()) {
      return settings.hashesCharacters
          ? new String(key, start, end - start, UTF_8).hashCode()
          : hash(1, key, start, end);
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
