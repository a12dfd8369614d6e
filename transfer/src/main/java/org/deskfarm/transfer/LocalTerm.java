package org.deskfarm.transfer;

import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import org.deskfarm.format.object.ByteSource;
import org.deskfarm.format.object.ObjectHeader;
import org.deskfarm.format.object.ObjectVerifier;
import org.deskfarm.format.object.SectionReader;
import org.deskfarm.format.wire.Term;
import org.jspecify.annotations.Nullable;

/** A term whose object is on this disk: a parity object's payload, or any other's whole file. */
final class LocalTerm implements Summand {
  private final LocalStore store;
  private final long id;
  private final int coefficient;
  private final Path path;
  private long unwanted;
  private @Nullable FileChannel file;
  private @Nullable InputStream content;

  /** Null for parity, whose reader checks each frame. */
  private @Nullable ObjectVerifier verifier;

  LocalTerm(LocalStore store, Term term, Path path, long start) {
    unwanted = start;
    this.store = store;
    this.id = term.getObject().getId();
    this.coefficient = term.getCoefficient() & 0xff;
    this.path = path;
  }

  @Override
  public void addTo(SumBlock sum, int length, SumBlock spare) throws IOException {
    skipToStart(spare);
    sum.add(coefficient, spare, readSome(spare, length));
  }

  @Override
  public void read(SumBlock into, int length) throws IOException {
    skipToStart(into);
    Arrays.fill(into.bytes, readSome(into, length), length, (byte) 0);
  }

  /** What comes before it is read too, since the checksums cover it. */
  private void skipToStart(SumBlock spare) throws IOException {
    while (unwanted > 0) {
      int count = (int) Math.min(unwanted, spare.bytes.length);
      unwanted = readSome(spare, count) < count ? 0 : unwanted - count;
    }
  }

  /** A term may be longer than the sum, and its last checksum comes after the bytes that count. */
  @Override
  public void finish(SumBlock spare) throws IOException {
    int count;
    do {
      count = readSome(spare, spare.bytes.length);
    } while (count == spare.bytes.length);
  }

  @Override
  public void close() throws IOException {
    if (file != null) {
      file.close();
    }
  }

  private int readSome(SumBlock into, int length) throws IOException {
    try (var _ = store.use(id, () -> {})) {
      if (content == null) {
        content = open();
      }
      int count = content.readNBytes(into.bytes, 0, length);
      into.takeFold(count);
      if (verifier != null) {
        verifier.update(into.view(count));
        if (count < length) {
          verifier.finish();
        }
      }
      return count;
    } catch (IOException e) {
      try {
        store.check(id);
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw e;
      }
      throw new Sum.TermFailed(store.identity().getPeer(), id, String.valueOf(e.getMessage()));
    }
  }

  private InputStream open() throws IOException {
    file = FileChannel.open(path);
    ByteSource source = ByteSource.of(file);
    if (ObjectHeader.isParity(id, source)) {
      return SectionReader.ofObject(id, null, 0, source, file.size()).asStream();
    }
    verifier = ObjectVerifier.ofObject(id);
    return Channels.newInputStream(file);
  }
}
