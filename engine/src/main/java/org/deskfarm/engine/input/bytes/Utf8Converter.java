package org.deskfarm.engine.input.bytes;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.charset.CharsetEncoder;
import java.nio.charset.CoderResult;
import org.deskfarm.api.BadRecordException;
import org.deskfarm.format.BulkInputStream;

/** Text in some character set, as UTF-8. */
public final class Utf8Converter extends BulkInputStream {
  private static final int BLOCK_CHARACTERS = 16 << 10;

  /** The cause of a refusal that only the text's last bytes brought about. */
  public static final class HalfACharacter extends CharacterCodingException {
    private static final long serialVersionUID = 1;
  }

  private final Charset charset;
  private final CountingStream bytes;
  private final Reader reader;
  private final CharsetEncoder encoder = UTF_8.newEncoder();
  private final CharBuffer characters = CharBuffer.allocate(BLOCK_CHARACTERS);
  private final ByteBuffer converted = ByteBuffer.allocate(3 * BLOCK_CHARACTERS).flip();

  public Utf8Converter(InputStream bytes, Charset charset) {
    this.charset = charset;
    this.bytes = new CountingStream(bytes);
    // Given a decoder rather than a charset, the reader reports bad bytes instead of replacing
    // them.
    this.reader = new InputStreamReader(this.bytes, charset.newDecoder());
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    try {
      while (!converted.hasRemaining()) {
        if (reader.read(characters) < 0) {
          return -1;
        }
        CoderResult result = encoder.encode(characters.flip(), converted.clear(), false);
        if (result.isError()) {
          result.throwException();
        }
        characters.compact();
        converted.flip();
      }
    } catch (CharacterCodingException e) {
      var invalid =
          new BadRecordException(
              "here or further on, the file is not valid " + charset + "; check --encoding");
      invalid.initCause(bytes.hasEnded() ? new HalfACharacter() : e);
      throw invalid;
    }
    int count = Math.min(length, converted.remaining());
    converted.get(into, offset, count);
    return count;
  }
}
