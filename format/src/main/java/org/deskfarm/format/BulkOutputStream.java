package org.deskfarm.format;

import java.io.IOException;
import java.io.OutputStream;

/** A stream that is made to be written in blocks. */
public abstract class BulkOutputStream extends OutputStream {
  @Override
  public abstract void write(byte[] bytes, int offset, int length) throws IOException;

  @Override
  public final void write(int oneByte) throws IOException {
    write(new byte[] {(byte) oneByte}, 0, 1);
  }
}
