package org.deskfarm.engine.input;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.deskfarm.format.table.TableSource;
import org.deskfarm.format.wire.Extent;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.RecordKind;
import org.deskfarm.format.wire.Split;
import org.deskfarm.format.wire.TextOptions;
import org.deskfarm.format.wire.Workload;
import org.jspecify.annotations.Nullable;

/** Consecutive records of one file, not yet opened: a split, or a whole local file. */
public final class Source {
  /**
   * The bytes of a source's records and no others, as the file stores them.
   *
   * @param tables another way to read on in the same bytes
   * @param line the number of the first line
   * @param head the file's first rows, or null if the bytes start with them
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared or hashed.
  record Span(
      InputStream bytes,
      TableSource tables,
      long line,
      byte @Nullable [] head,
      boolean startsFile,
      boolean wholeFile) {
    static Span ofWholeFile(InputStream bytes) {
      return new Span(bytes, TableSource.NONE, 1, null, true, true);
    }
  }

  private interface Opener {
    Span open(RecordKind kind) throws IOException;
  }

  private final String path;
  private final long start;
  private final long size;
  private final Opener opener;

  /** How to read this file, if it was stored with options. */
  final @Nullable TextOptions reading;

  private Source(String path, long start, long size, @Nullable TextOptions reading, Opener opener) {
    this.reading = reading;
    this.path = path;
    this.start = start;
    this.size = size;
    this.opener = opener;
  }

  /** A map's splits, in order. */
  public static List<Source> ofSplits(Workload workload) {
    Map<Long, Extent> extents = new HashMap<>();
    for (Extent extent : workload.getExtentsList()) {
      extents.put(extent.getObject(), extent);
    }
    List<Source> sources = new ArrayList<>();
    for (Split split : workload.getTask().getMap().getSplitsList()) {
      var stored = new StoredSplit(split, extents);
      TextOptions reading = split.hasReading() ? split.getReading() : null;
      sources.add(
          new Source(split.getPath(), stored.start(), stored.size(), reading, stored::open));
    }
    return sources;
  }

  public static Source ofFile(Path file) throws IOException {
    return new Source(
        file.toString(),
        0,
        Files.size(file),
        null,
        _ -> Span.ofWholeFile(Files.newInputStream(file)));
  }

  /** A stored file, whose bytes the caller has fetched. */
  public static Source ofFetched(NamedFile file, InputStream bytes) {
    Manifest manifest = file.getManifest();
    TextOptions reading = manifest.hasReading() ? manifest.getReading() : null;
    return new Source(file.getPath(), 0, manifest.getSize(), reading, _ -> Span.ofWholeFile(bytes));
  }

  public static Source ofBytes(String name, byte[] bytes) {
    return new Source(
        name, 0, bytes.length, null, _ -> Span.ofWholeFile(new ByteArrayInputStream(bytes)));
  }

  public String path() {
    return path;
  }

  /** 0 if this has the start of the file. */
  public long start() {
    return start;
  }

  /** Roughly how many of the file's bytes this is. */
  public long size() {
    return size;
  }

  Span open(RecordKind kind) throws IOException {
    return opener.open(kind);
  }
}
