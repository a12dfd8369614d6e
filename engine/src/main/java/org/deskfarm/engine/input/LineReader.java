package org.deskfarm.engine.input;

import java.io.IOException;
import org.deskfarm.api.BadRecordException;
import org.deskfarm.api.Line;
import org.deskfarm.format.scan.Marker;
import org.deskfarm.format.wire.RecordKind;
import org.deskfarm.format.wire.TextOptions;

/** Reads a source's lines, the empty ones too. */
public final class LineReader extends RecordReader implements Line {
  private final int skipped;

  /** Reads one source alone. */
  public LineReader(Source source, TextOptions options) throws IOException {
    this(source, new Readers(RecordKind.LINES, options));
  }

  LineReader(Source source, Readers readers) throws IOException {
    super(Opened.of(source, RecordKind.LINES, readers), Marker.forLines());
    skipped = options.getSkipRows();
  }

  @Override
  public boolean next() throws IOException {
    try {
      window.skipLinesBefore(skipped + 1L);
      if (window.nextLine()) {
        if (!window.ascii && !(encoding.sawUtf8 && encoding.sawOther)) {
          noteEncoding(text());
        }
        return true;
      }
    } catch (BadRecordException e) {
      throw blame(e);
    }
    // Lines that have both kinds of bytes are no text in any one encoding, and pass as they are.
    reportEncoding(encoding.sawUtf8 && !encoding.sawOther, encoding.sawOther && !encoding.sawUtf8);
    return false;
  }
}
