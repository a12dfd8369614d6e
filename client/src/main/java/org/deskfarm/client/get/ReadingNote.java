package org.deskfarm.client.get;

import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.UserDefinedFileAttributeView;
import java.util.concurrent.TimeUnit;
import org.deskfarm.format.wire.TextOptions;
import org.jspecify.annotations.Nullable;

/**
 * How a fetched file was read in the store. It lies in an extended attribute of the local file, so
 * it follows a rename and changes no byte. See docs/formats/README.md.
 *
 * @param current whether the file is still as it was fetched
 */
public record ReadingNote(TextOptions reading, boolean current) {
  private static final String ATTRIBUTE = "deskfarm.reading";
  private static final byte VERSION = 1;

  /** Call it once the file is written. False if its file system has no place for the note. */
  public static boolean write(Path file, TextOptions reading) throws IOException {
    ByteBuffer note = ByteBuffer.allocate(1 + 2 * Long.BYTES + reading.getSerializedSize());
    note.put(VERSION).putLong(Files.size(file)).putLong(modified(file)).put(reading.toByteArray());
    var attributes = Files.getFileAttributeView(file, UserDefinedFileAttributeView.class);
    try {
      return attributes != null && attributes.write(ATTRIBUTE, note.flip()) > 0;
    } catch (FileSystemException unsupported) {
      return false;
    }
  }

  /** Null if the file has none. */
  public static @Nullable ReadingNote read(Path file) throws IOException {
    var attributes = Files.getFileAttributeView(file, UserDefinedFileAttributeView.class);
    try {
      if (attributes == null || !attributes.list().contains(ATTRIBUTE)) {
        return null;
      }
    } catch (FileSystemException unsupported) {
      return null;
    }
    ByteBuffer note = ByteBuffer.allocate(attributes.size(ATTRIBUTE));
    attributes.read(ATTRIBUTE, note);
    try {
      if (note.flip().get() != VERSION) {
        throw new IOException("unknown version");
      }
      long size = note.getLong();
      long modified = note.getLong();
      return new ReadingNote(
          TextOptions.parseFrom(note), size == Files.size(file) && modified == modified(file));
    } catch (IOException | BufferUnderflowException e) {
      throw new IOException(
          file + " has a note of its options that can't be read; add --drop-options", e);
    }
  }

  private static long modified(Path file) throws IOException {
    return Files.getLastModifiedTime(file).to(TimeUnit.MICROSECONDS);
  }
}
