package org.deskfarm.cli.gateway;

import static java.time.format.DateTimeFormatter.RFC_1123_DATE_TIME;

import io.netty.handler.codec.http.HttpHeaders;
import java.io.IOException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.Arrays;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.deskfarm.client.get.RangeReader;
import org.deskfarm.format.wire.Entry;
import org.jspecify.annotations.Nullable;

/** Answers GetObject and HeadObject, with their ranges and conditions. */
final class ObjectReads {
  private static final Pattern RANGE = Pattern.compile("bytes=(\\d{0,19})-(\\d{0,19})");
  private static final DateTimeFormatter HTTP_DATE =
      DateTimeFormatter.ofPattern("EEE, dd MMM uuuu HH:mm:ss 'GMT'", Locale.US)
          .withZone(ZoneOffset.UTC);

  private record Range(long from, long to) {}

  /** Writes some of one version's bytes. */
  private interface Body {
    void read(long from, long to, RangeReader.Target target)
        throws IOException, InterruptedException;
  }

  private final Files files;
  private final CsvTables tables;
  private final BareParts bareParts;

  ObjectReads(Files files, CsvTables tables, BareParts bareParts) {
    this.files = files;
    this.tables = tables;
    this.bareParts = bareParts;
  }

  void answer(View view, S3Request request, Exchange exchange)
      throws IOException, InterruptedException {
    String path = "/" + request.key();
    Entry file = view.find(path);
    if (file != null) {
      requireOneVersion(view, request, file);
      bareParts.check(request, file, files);
      send(request, file, (from, to, target) -> files.read(file, from, to, target), exchange);
      return;
    }
    String source = CsvTables.sourceOf(path);
    if (source == null || !view.has(source)) {
      throw new S3Exception(404, "NoSuchKey", "No file is called " + path);
    }
    try (CsvTables.Spool table = tables.open(source)) {
      view.showTable(source, table.entry());
      requireOneVersion(view, request, table.entry());
      send(request, table.entry(), table::read, exchange);
    }
  }

  private static void requireOneVersion(View view, S3Request request, Entry file) {
    requireUnchanged(request, file);
    boolean namesOneVersion = request.header("If-Match").matches("[^*,]+");
    if (!request.header("Range").isEmpty() && !namesOneVersion) {
      view.requireOnlyVersion(file);
    }
  }

  private static void send(S3Request request, Entry file, Body body, Exchange exchange)
      throws IOException, InterruptedException {
    HttpHeaders headers = exchange.responseHeaders();
    headers.set("ETag", Files.entityTag(file));
    headers.set("Last-Modified", HTTP_DATE.format(ModifiedDates.modified(file)));
    headers.set("x-amz-meta-mtime", ModifiedDates.exactTime(file));
    if (readerHasIt(request, file)) {
      exchange.begin(304);
      return;
    }
    Range asked = range(request, file);
    Range range = asked != null ? asked : new Range(0, file.getSize());
    long length = range.to - range.from;
    RangeReader.Target target =
        () -> {
          headers.set("Accept-Ranges", "bytes");
          headers.set("Content-Type", "application/octet-stream");
          headers.set("Content-Length", Long.toString(length));
          if (asked != null) {
            headers.set(
                "Content-Range",
                "bytes " + range.from + "-" + (range.to - 1) + "/" + file.getSize());
          }
          return exchange.begin(asked != null ? 206 : 200);
        };
    if (request.isHead()) {
      target.open();
    } else {
      body.read(range.from, range.to, target);
    }
  }

  /** Null for the whole file, which is also the answer to a range that isn't understood. */
  private static @Nullable Range range(S3Request request, Entry file) {
    Matcher range = RANGE.matcher(request.header("Range"));
    String ifRange = request.header("If-Range");
    if (!range.matches()
        || (range.group(1) + range.group(2)).isEmpty()
        || !(ifRange.isEmpty() || names(ifRange, file))) {
      return null;
    }
    long size = file.getSize();
    boolean suffix = range.group(1).isEmpty();
    long from = suffix ? size - atMost(size, range.group(2)) : atMost(size, range.group(1));
    long last = suffix || range.group(2).isEmpty() ? size : atMost(size, range.group(2));
    if (from >= size) {
      throw new S3Exception(416, "InvalidRange", "The file has " + size + " bytes.");
    }
    return last < from ? null : new Range(from, Math.min(size, last + 1));
  }

  private static long atMost(long limit, String digits) {
    long number = Long.parseUnsignedLong(digits);
    return number < 0 ? limit : Math.min(limit, number);
  }

  private static void requireUnchanged(S3Request request, Entry file) {
    String tags = request.header("If-Match");
    Instant since = date(request.header("If-Unmodified-Since"));
    if (tags.isEmpty()
        ? since != null && !ModifiedDates.unchangedSince(file, since)
        : !names(tags, file)) {
      throw S3Exception.changed(file.getPath() + " is not the version that was asked for.");
    }
  }

  private static boolean readerHasIt(S3Request request, Entry file) {
    String tags = request.header("If-None-Match");
    Instant since = date(request.header("If-Modified-Since"));
    return tags.isEmpty()
        ? since != null && ModifiedDates.unchangedSince(file, since)
        : names(tags, file);
  }

  /** Some clients take the quotes off a tag. */
  private static boolean names(String tags, Entry file) {
    String own = Files.entityTag(file).replace("\"", "");
    return Arrays.stream(tags.replace("\"", "").split(","))
        .map(String::strip)
        .anyMatch(tag -> tag.equals("*") || tag.equals(own));
  }

  /** Null if it isn't a date, and the condition is then ignored. */
  private static @Nullable Instant date(String header) {
    try {
      return header.isEmpty() ? null : RFC_1123_DATE_TIME.parse(header, Instant::from);
    } catch (DateTimeParseException e) {
      return null;
    }
  }
}
