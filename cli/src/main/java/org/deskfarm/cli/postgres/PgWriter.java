package org.deskfarm.cli.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import org.jspecify.annotations.Nullable;

/** Writes messages to a client: their fields, and then {@link #send}. */
final class PgWriter {
  private final DataOutputStream out;
  private final ByteArrayOutputStream body = new ByteArrayOutputStream();

  PgWriter(OutputStream socket) {
    out = new DataOutputStream(new BufferedOutputStream(socket, 1 << 16));
  }

  PgWriter int8(int value) {
    body.write(value);
    return this;
  }

  PgWriter int16(int value) {
    return int8(value >> Byte.SIZE).int8(value);
  }

  PgWriter int32(int value) {
    return int16(value >> Short.SIZE).int16(value);
  }

  PgWriter bytes(byte[] value) {
    body.writeBytes(value);
    return this;
  }

  /** A zero would end the field, and have the rest read as others. */
  PgWriter string(String value) {
    return bytes(value.replace('\0', '\uFFFD').getBytes(UTF_8)).int8(0);
  }

  PgWriter value(byte @Nullable [] value) {
    return value == null ? int32(-1) : int32(value.length).bytes(value);
  }

  void send(char kind) throws IOException {
    out.write(kind);
    out.writeInt(Integer.BYTES + body.size());
    body.writeTo(out);
    body.reset();
  }

  /** In place of any message that was begun. */
  void error(PgError error) throws IOException {
    body.reset();
    report(error.isFatal() ? "FATAL" : "ERROR", error.state, String.valueOf(error.getMessage()));
    send('E');
    flush();
  }

  void warning(String message) throws IOException {
    report("WARNING", "01000", message);
    send('N');
  }

  /** The bare answer to a request for encryption. */
  void decline() throws IOException {
    out.write('N');
    flush();
  }

  void flush() throws IOException {
    out.flush();
  }

  private void report(String severity, String state, String message) {
    var _ = string("S" + severity).string("V" + severity).string("C" + state);
    if (message.equals(PgError.OTHER_COLUMNS)) {
      // At this name, JDBC and others prepare the statement again by themselves.
      var _ = string("RRevalidateCachedQuery");
    }
    var _ = string("M" + message.strip()).int8(0);
  }
}
