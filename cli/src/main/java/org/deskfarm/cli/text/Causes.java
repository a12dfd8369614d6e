package org.deskfarm.cli.text;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Pipe;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemLoopException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.util.Objects;

/** Puts a failure into words. The JDK's file exceptions carry only the file's name. */
public final class Causes {
  private Causes() {}

  public static String of(IOException failure) {
    return switch (failure) {
      case NoSuchFileException e -> e.getFile() + ": no such file or folder on this PC";
      case FileAlreadyExistsException e -> e.getFile() + " already exists on this PC";
      case AccessDeniedException e -> e.getFile() + ": permission denied";
      case NotDirectoryException e -> e.getFile() + " is not a folder";
      case FileSystemLoopException e -> e.getFile() + " links to a folder that contains it";
      default -> Objects.requireNonNullElse(failure.getMessage(), failure.toString());
    };
  }

  /**
   * Whether the reader of a pipe went away, as {@code head} does. Java gives only the system's
   * wording for that, in the user's language, so it is compared with that of a pipe made to fail.
   */
  public static boolean isClosedPipe(IOException failure) throws IOException {
    Pipe pipe = Pipe.open();
    pipe.source().close();
    try (Pipe.SinkChannel sink = pipe.sink()) {
      sink.write(ByteBuffer.allocate(1));
      return false;
    } catch (IOException closed) {
      return Objects.equals(closed.getMessage(), failure.getMessage());
    }
  }
}
