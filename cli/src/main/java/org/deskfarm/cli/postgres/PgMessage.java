package org.deskfarm.cli.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A message from a client. Whatever is wrong with it is a fatal {@link PgError}. */
final class PgMessage {
  final char kind;
  private final ByteBuffer body;

  private PgMessage(char kind, byte[] body) {
    this.kind = kind;
    this.body = ByteBuffer.wrap(body);
  }

  static PgMessage read(DataInputStream in, int mostBytes) throws IOException {
    return readBody((char) in.readUnsignedByte(), in, mostBytes);
  }

  /** The first message has no kind. */
  static PgMessage readFirst(DataInputStream in, int mostBytes) throws IOException {
    return readBody(' ', in, mostBytes);
  }

  private static PgMessage readBody(char kind, DataInputStream in, int mostBytes)
      throws IOException {
    long length = (long) in.readInt() - Integer.BYTES;
    if (length < 0 || length > mostBytes) {
      throw malformed("a message may have %d bytes, and this has %d".formatted(mostBytes, length));
    }
    byte[] body = in.readNBytes((int) length);
    if (body.length < length) {
      throw new EOFException();
    }
    return new PgMessage(kind, body);
  }

  static PgError malformed(String how) {
    return new PgError(PgError.BAD_MESSAGE, how);
  }

  static String decode(byte[] text) {
    try {
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(text)).toString();
    } catch (CharacterCodingException e) {
      throw new PgError("22021", "text must be in UTF-8");
    }
  }

  char letter() {
    return (char) bytes(1)[0];
  }

  int int16() {
    return Short.toUnsignedInt(ByteBuffer.wrap(bytes(Short.BYTES)).getShort());
  }

  int int32() {
    return ByteBuffer.wrap(bytes(Integer.BYTES)).getInt();
  }

  String string() {
    int end = body.position();
    while (end < body.limit() && body.get(end) != 0) {
      end++;
    }
    byte[] text = bytes(end - body.position());
    var _ = letter();
    return decode(text);
  }

  /** Its length comes first, and is -1 for NULL. */
  byte @Nullable [] value() {
    int length = int32();
    return length == -1 ? null : bytes(length);
  }

  /** Its count comes first. */
  <T> List<T> list(Supplier<T> item) {
    List<T> items = new ArrayList<>();
    for (int left = int16(); left > 0; left--) {
      items.add(item.get());
    }
    return items;
  }

  byte[] rest() {
    return bytes(body.remaining());
  }

  void requireEnd() {
    if (body.hasRemaining()) {
      throw malformed("a message goes on after its last field");
    }
  }

  private byte[] bytes(int count) {
    if (count < 0 || count > body.remaining()) {
      throw malformed("a message ends within a field");
    }
    byte[] bytes = new byte[count];
    body.get(bytes);
    return bytes;
  }
}
