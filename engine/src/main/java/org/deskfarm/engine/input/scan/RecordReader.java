package org.deskfarm.engine.input.scan;

import java.io.IOException;
import java.util.function.Predicate;
import org.deskfarm.api.BadRecordException;
import org.deskfarm.api.InputRecord;
import org.deskfarm.api.Text;
import org.deskfarm.engine.TaskException;
import org.deskfarm.engine.input.bytes.CountingStream;
import org.deskfarm.engine.input.bytes.Utf8Check;
import org.deskfarm.format.scan.Marker;
import org.deskfarm.format.table.Table;
import org.deskfarm.format.table.TableSource;
import org.deskfarm.format.text.TextOptionsCheck;
import org.deskfarm.format.wire.RecordKind;
import org.deskfarm.format.wire.TaskFailure.Blame;
import org.deskfarm.format.wire.TextOptions;

/** Reads the records of a text. */
public abstract sealed class RecordReader implements RecordInput permits LineReader, RowReader {
  public final Window window;
  public final TextOptions options;

  /** What has been seen of the text that the job was given. */
  final Utf8Check encoding = new Utf8Check();

  private final Source source;
  private final Opened opened;
  private final Text record = new Text();

  /** A source that is open, and has yet to get a reader. */
  record Opened(
      Source source,
      Readers readers,
      TextOptions options,
      Source.Span span,
      CountingStream counted,
      Content content) {
    Opened withoutTrailingTabs() {
      return new Opened(source, readers, options, span, counted, content.withoutTrailingTabs());
    }

    ReadingPlan plan() throws IOException {
      try {
        return source.part() != null
            ? ReadingPlan.ofPart(options.getColumnsList(), source.showsSource())
            : readers.plans.plan(source, content.head(), options, readers.withheldFrom(source));
      } catch (IOException | RuntimeException e) {
        close();
        throw e;
      }
    }

    void close() throws IOException {
      try (var _ = span.bytes()) {
        content.bytes().close();
      }
    }

    static Opened of(Source source, RecordKind kind, Readers readers) throws IOException {
      TextOptions options = readers.optionsOf(source);
      Source.Span span = source.open(kind);
      var counted = new CountingStream(span.bytes());
      try {
        Content content = Content.of(counted, span, options, readers.memoryBytes());
        return new Opened(source, readers, options, span, counted, content);
      } catch (BadRecordException e) {
        span.bytes().close();
        throw new TaskException(Blame.INPUT, source.path() + ": " + e.getMessage(), e);
      } catch (IOException | RuntimeException e) {
        span.bytes().close();
        throw e;
      }
    }
  }

  RecordReader(Opened opened, Marker marker) {
    this.source = opened.source();
    this.opened = opened;
    options = opened.options();
    window =
        new Window(
            source.watched(opened.content().bytes()), marker, opened.span().line(), source.size());
  }

  @Override
  public final int recordBytes() {
    return window.end - window.start + 1;
  }

  /** The record as it was written, without its line end. */
  public final Text text() {
    return record.wrap(window.bytes, window.start, window.end - window.start);
  }

  @Override
  public final String file() {
    return source.path();
  }

  @Override
  public final long lineNumber() {
    return window.line;
  }

  public final String location() {
    return location(this);
  }

  public static String location(InputRecord record) {
    return record.file() + ", line " + record.lineNumber();
  }

  /** Once the records have been read, whether they were the file's last. */
  final boolean endsFile() {
    return opened.span().endsFile().getAsBoolean();
  }

  final void noteEncoding(Text value) {
    encoding.feed(value.bytes(), value.offset(), value.offset() + value.length());
    encoding.end();
  }

  final void reportEncoding() {
    if (options.getEncoding().equals(TextOptionsCheck.BYTES)) {
      return;
    }
    if (this instanceof LineReader) {
      opened
          .readers()
          .reportLines(file(), opened.span().wholeFile(), encoding.sawUtf8, encoding.sawOther);
    } else {
      opened.readers().report(file(), encoding.sawUtf8, encoding.sawOther);
    }
  }

  /** As {@link TableSource#readTable}, for the bytes that the window would get next. */
  final boolean readTable(Table into, Predicate<Table> wanted) throws IOException {
    if (!opened.content().passesThrough().getAsBoolean()
        || !opened.span().tables().readTable(into, wanted)) {
      return false;
    }
    opened.counted().add(into.textLength());
    return true;
  }

  @Override
  public final double progress() {
    return Math.min(1, (double) opened.counted().count() / Math.max(1, source.size()));
  }

  @Override
  public final void close() throws IOException {
    opened.close();
  }
}
