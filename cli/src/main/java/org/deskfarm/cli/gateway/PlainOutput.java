package org.deskfarm.cli.gateway;

import java.io.ByteArrayOutputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.List;
import org.deskfarm.client.get.InputFiles;
import org.deskfarm.client.get.NotATable;
import org.deskfarm.client.get.RangeReader;
import org.deskfarm.engine.output.CsvExport;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.OpenedFiles;
import org.deskfarm.format.wire.TextOptions;
import org.jspecify.annotations.Nullable;

/** An output whose table is a header and then its parts, byte for byte but for their tabs. */
final class PlainOutput {
  private final List<NamedFile> parts;
  private final byte[] header;

  private PlainOutput(List<NamedFile> parts, TextOptions reading) {
    this.parts = parts;
    var names = new ByteArrayOutputStream();
    var export = new CsvExport(TextOptions.getDefaultInstance(), names);
    export.add(List.<List<String>>of(reading.getColumnsList()));
    export.finish();
    header = names.toByteArray();
  }

  /** Null if the files have to be read to make a table. */
  static @Nullable PlainOutput of(OpenedFiles opened) throws NotATable {
    List<NamedFile> parts =
        InputFiles.of(opened).files().stream()
            .filter(file -> file.getManifest().getSize() > 0)
            .toList();
    List<TextOptions> readings =
        parts.stream().map(part -> part.getManifest().getReading()).distinct().toList();
    // The names of folders below may hold a column.
    int below = opened.getBase().length() + 1;
    return readings.size() == 1
            && readings.getFirst().getOutput().getTabInCsv().equals(",")
            && readings.getFirst().getLineBreakSigns() == 0
            && parts.stream().allMatch(part -> part.getPath().indexOf('=', below) < 0)
        ? new PlainOutput(parts, readings.getFirst())
        : null;
  }

  long size() {
    return header.length + parts.stream().mapToLong(part -> part.getManifest().getSize()).sum();
  }

  void read(RangeReader reader, long from, long to, OutputStream out)
      throws IOException, InterruptedException {
    if (from < header.length) {
      out.write(header, (int) from, (int) (Math.min(to, header.length) - from));
    }
    var rows = new WithoutTabs(out);
    long start = header.length;
    for (NamedFile part : parts) {
      long end = start + part.getManifest().getSize();
      if (from < end && start < to) {
        reader.read(part, Math.max(from, start) - start, Math.min(to, end) - start, () -> rows);
      }
      start = end;
    }
  }

  private static final class WithoutTabs extends FilterOutputStream {
    WithoutTabs(OutputStream out) {
      super(out);
    }

    @Override
    public void write(int value) throws IOException {
      out.write(value == '\t' ? (byte) ',' : value);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      byte[] copy = Arrays.copyOfRange(bytes, offset, offset + length);
      for (int at = 0; at < length; at++) {
        copy[at] = copy[at] == '\t' ? (byte) ',' : copy[at];
      }
      out.write(copy);
    }
  }
}
