package org.deskfarm.client.s3;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import org.apache.commons.io.IOUtils;
import org.deskfarm.client.put.SourceFile;
import org.deskfarm.engine.input.bytes.FileBytes;
import org.deskfarm.format.BulkInputStream;
import org.jspecify.annotations.Nullable;

/** One version of an object. Every request names its tag, so no bytes of another can be read. */
record S3Object(S3Bucket bucket, String key, String name, long size, String tag, String modified)
    implements SourceFile.Rereadable {
  @Override
  public String origin() {
    return bucket.origin(key);
  }

  @Override
  public String stamp() {
    return origin() + "\0" + version();
  }

  @Override
  public String version() {
    return size + " " + tag + " " + modified;
  }

  @Override
  public S3Object named(String other) {
    return new S3Object(bucket, key, other, size, tag, modified);
  }

  @Override
  public boolean isDistant() {
    return true;
  }

  @Override
  public InputStream open() {
    return new Range(0, size);
  }

  @Override
  public FileBytes bytes() {
    return new FileBytes() {
      @Override
      public long size() {
        return size;
      }

      @Override
      public byte[] read(long position, int length) throws IOException {
        try (var range = new Range(position, position + length)) {
          return range.readAllBytes();
        }
      }
    };
  }

  @Override
  public void requireUnchanged(long bytesRead) throws IOException {
    if (bytesRead != size) {
      throw cutShort(bytesRead, null);
    }
  }

  /** A version never changes, so it needn't be fetched twice. */
  @Override
  public void requireSum(long sum) {}

  private IOException cutShort(long position, @Nullable IOException cause) {
    return new IOException(
        "%s was cut short after %d of %d bytes".formatted(origin(), position, size), cause);
  }

  /** Carries on where a broken connection left off, and fails rather than end early. */
  private final class Range extends BulkInputStream {
    private final long end;
    private long position;
    private @Nullable InputStream body;

    Range(long position, long end) {
      this.position = position;
      this.end = end;
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
      if (length == 0 || position == end) {
        return length == 0 ? 0 : -1;
      }
      int count =
          S3Bucket.patiently(() -> readOn(into, offset, (int) Math.min(length, end - position)));
      position += count;
      if (position == end && body != null && body.read() >= 0) {
        throw new IOException(
            origin()
                + ": the server sent more bytes than it lists, as some do for an object with"
                + " `Content-Encoding: gzip`. Clear that, or sync a local copy");
      }
      return count;
    }

    private int readOn(byte[] into, int offset, int length) throws IOException {
      if (body == null) {
        body =
            bucket.get(
                key,
                Map.of(),
                end - position == size
                    ? Map.of("If-Match", tag)
                    : Map.of("If-Match", tag, "Range", "bytes=" + position + "-" + (end - 1)));
      }
      try {
        int count = body.read(into, offset, length);
        if (count < 0) {
          throw new EOFException();
        }
        return count;
      } catch (IOException e) {
        close();
        throw cutShort(position, e);
      }
    }

    @Override
    public void close() {
      IOUtils.closeQuietly(body);
      body = null;
    }
  }
}
