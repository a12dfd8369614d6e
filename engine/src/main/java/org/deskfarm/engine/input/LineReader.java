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

  public LineReader(Source source, TextOptions options) throws IOException {
    super(Opened.of(source, RecordKind.LINES, options), Marker.forLines());
    skipped = options.getSkipRows();
  }

  @Override
  public boolean next() throws IOException {
    try {
      window.skipLinesBefore(skipped + 1L);
      return window.nextLine();
    } catch (BadRecordException e) {
      throw blame(e);
    }
  }
}
