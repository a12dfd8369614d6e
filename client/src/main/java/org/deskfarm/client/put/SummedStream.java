package org.deskfarm.client.put;

import java.io.InputStream;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;

/** Sums what is read. It takes two CRCs, since records that end in their own hide from one. */
final class SummedStream extends CheckedInputStream {
  private final CheckedInputStream inner;

  SummedStream(InputStream bytes) {
    this(new CheckedInputStream(bytes, new CRC32()));
  }

  private SummedStream(CheckedInputStream inner) {
    super(inner, new CRC32C());
    this.inner = inner;
  }

  long sum() {
    return inner.getChecksum().getValue() << Integer.SIZE | getChecksum().getValue();
  }
}
