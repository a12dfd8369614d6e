package org.deskfarm.client.put;

import java.io.IOException;
import java.io.InputStream;
import org.apache.commons.io.function.IOSupplier;
import org.apache.commons.io.input.ProxyInputStream;

/** One of a put's files could not be read, or not as it was. Nothing is wrong with the cluster. */
final class SourceFault extends RuntimeException {
  private static final long serialVersionUID = 1;

  final IOException failure;

  private SourceFault(IOException failure) {
    super(failure);
    this.failure = failure;
  }

  static <T> T ifFails(IOSupplier<T> reading) {
    try {
      return reading.get();
    } catch (IOException e) {
      throw new SourceFault(e);
    }
  }

  static InputStream open(SourceFile file) {
    return new ProxyInputStream(ifFails(file::open)) {
      @Override
      protected void handleIOException(IOException e) {
        throw new SourceFault(e);
      }
    };
  }
}
