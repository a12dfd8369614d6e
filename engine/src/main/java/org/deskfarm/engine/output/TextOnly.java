package org.deskfarm.engine.output;

import java.io.IOException;
import java.io.OutputStream;
import org.deskfarm.engine.TaskException;
import org.deskfarm.format.BulkOutputStream;
import org.deskfarm.format.text.FileKind;
import org.deskfarm.format.wire.TaskFailure.Blame;

/**
 * Passes on a script's standard output, unless that is a file in a binary format. Cutting one into
 * lines would leave something that has its signature, and that nothing can read.
 */
public final class TextOnly extends BulkOutputStream {
  private final String subject;
  private final OutputStream lines;
  private final byte[] start = new byte[FileKind.SIGNATURE_BYTES];
  private int seen;

  /** Messages begin with the subject, as in "The reducer". */
  public TextOnly(String subject, OutputStream lines) {
    this.subject = subject;
    this.lines = lines;
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    int count = Math.min(length, start.length - seen);
    if (count > 0) {
      System.arraycopy(bytes, offset, start, seen, count);
      seen += count;
      FileKind kind = FileKind.certainly(start, seen);
      if (kind != FileKind.TEXT) {
        throw new TaskException(
            Blame.INPUT,
            "%s wrote something that is %s. A job's output is lines, so print CSV, or else the bytes in base64."
                .formatted(subject, kind.description()));
      }
    }
    lines.write(bytes, offset, length);
  }
}
