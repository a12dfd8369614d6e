package org.deskfarm.client.backup;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.stream.Stream;
import org.deskfarm.net.FolderSync;
import org.jspecify.annotations.Nullable;

/**
 * Every operation on a backup's folder. It is usually on a file server, so between any two of these
 * the path may come to mean another folder, and another PC may change it.
 */
interface Share {
  Share REAL = new Share() {};

  /** Null if another process has the lock. A server may drop it, or show it to no other PC. */
  default @Nullable Closeable tryLock(Path file) throws IOException {
    FileChannel channel = FileChannel.open(file, CREATE, WRITE);
    if (channel.tryLock() == null) {
      channel.close();
      return null;
    }
    return channel;
  }

  default void makeFolders(Path folder) throws IOException {
    Files.createDirectories(folder);
  }

  /** It may be there already. Its parent must be. */
  default void makeFolder(Path folder) throws IOException {
    try {
      Files.createDirectory(folder);
    } catch (FileAlreadyExistsException _) {
      // If it is no folder, its first use will say so.
    }
  }

  /** The names, in order. */
  default List<String> list(Path folder) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.map(file -> file.getFileName().toString()).sorted().toList();
    } catch (UncheckedIOException midway) {
      throw requireNonNull(midway.getCause());
    }
  }

  default BasicFileAttributes attributes(Path file) throws IOException {
    return Files.readAttributes(file, BasicFileAttributes.class);
  }

  default InputStream open(Path file) throws IOException {
    return Files.newInputStream(file);
  }

  default byte[] read(Path file) throws IOException {
    return Files.readAllBytes(file);
  }

  default void writeSynced(Path file, ByteString bytes) throws IOException {
    try (FileChannel out = FileChannel.open(file, CREATE_NEW, WRITE)) {
      bytes.writeTo(Channels.newOutputStream(out));
      out.force(true);
    }
  }

  default void syncFolder(Path folder) throws IOException {
    try {
      FolderSync.sync(folder);
    } catch (FileSystemException namesItself) {
      throw namesItself;
    } catch (IOException e) {
      throw new IOException(
          "the folder %s can't be synced, so a backup there might not outlast a power cut: %s"
              .formatted(folder, e.getMessage()),
          e);
    }
  }

  default void rename(Path from, Path to) throws IOException {
    Files.move(from, to, StandardCopyOption.ATOMIC_MOVE);
  }

  /** With all that is in it. */
  default void delete(Path path) throws IOException {
    if (Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)) {
      for (String name : list(path)) {
        delete(path.resolve(name));
      }
    }
    Files.delete(path);
  }
}
