package org.deskfarm.engine.input.scan;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import org.deskfarm.api.BadRecordException;
import org.deskfarm.api.Line;
import org.deskfarm.format.scan.Marker;
import org.deskfarm.format.text.TextOptionsCheck;
import org.deskfarm.format.wire.RecordKind;
import org.deskfarm.format.wire.TextOptions;

/** Reads a source's lines, the empty ones too. */
public final class LineReader extends RecordReader implements Line {
  private final int skipped;
  private final Content content;
  private boolean countsOffsets;
  private long offset;
  private long nextOffset;

  /** Reads one source alone. */
  public LineReader(Source source, TextOptions options) throws IOException {
    this(source, new Readers(RecordKind.LINES, options, PlanMaker.DECLARED));
  }

  LineReader(Source source, Readers readers) throws IOException {
    this(Opened.of(source, RecordKind.LINES, readers));
  }

  private LineReader(Opened opened) {
    super(opened, Marker.forLines());
    skipped = options.getSkipRows();
    content = opened.content();
    nextOffset = opened.span().offset();
  }

  /** Makes {@link #offset} work. Call it before the first line is read. */
  public void countOffsets() {
    countsOffsets = true;
  }

  /** Where the line starts in its file, once unpacked. A byte order mark is part of the first. */
  public long offset() {
    return offset;
  }

  @Override
  public boolean next() throws IOException {
    try {
      while (window.nextLine()) {
        if (countsOffsets) {
          offset = nextOffset;
          nextOffset += (offset == 0 ? content.markBytes() : 0) + storedLength();
        }
        if (window.line <= skipped) {
          continue;
        }
        if (!window.ascii && !(encoding.sawUtf8 && encoding.sawOther)) {
          noteEncoding(text());
        }
        return true;
      }
    } catch (BadRecordException e) {
      throw blame(e);
    }
    reportEncoding();
    return false;
  }

  /** Of the current line, with its end. */
  private int storedLength() {
    int length = window.marks[window.cursor] + 1 - window.start;
    return content.stored().equals(UTF_8) || !TextOptionsCheck.keepsAscii(content.stored())
        ? length
        : new String(window.bytes, window.start, length, UTF_8).getBytes(content.stored()).length;
  }
}
