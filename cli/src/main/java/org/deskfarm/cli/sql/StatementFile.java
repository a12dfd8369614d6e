package org.deskfarm.cli.sql;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads a statement as editors save it: in UTF-8, or with a byte order mark in that or UTF-16. */
final class StatementFile {
  /** The planner refuses far less. */
  private static final int MOST_BYTES = 8_000_000;

  private StatementFile() {}

  static String read(Path file) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      return decode(in.readNBytes(MOST_BYTES), file.toString());
    }
  }

  static String decode(byte[] bytes, String name) throws IOException {
    boolean wide = bytes.length > 0 && Byte.toUnsignedInt(bytes[0]) >= 0xfe;
    try {
      String text = (wide ? UTF_16 : UTF_8).newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
      return text.startsWith("\ufeff") ? text.substring(1) : text;
    } catch (CharacterCodingException e) {
      throw new IOException(name + " is not UTF-8 text; save it as that", e);
    }
  }
}
