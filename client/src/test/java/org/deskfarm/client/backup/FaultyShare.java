package org.deskfarm.client.backup;

import com.google.protobuf.ByteString;
import java.io.ByteArrayInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;

/** A file server whose locks reach no other PC. A test steps in before and after each operation. */
final class FaultyShare implements Share {
  interface Fault {
    void at(int operation) throws IOException, InterruptedException;
  }

  private interface Operation<T> {
    T run() throws IOException;
  }

  private interface Change {
    void run() throws IOException;
  }

  Fault before = _ -> {};
  Fault after = _ -> {};

  /** Where a path leads just now. */
  UnaryOperator<Path> mount = path -> path;

  final List<Path> read = new ArrayList<>();
  final Set<Path> unreadable = new HashSet<>();
  int operations;

  @Override
  public Closeable tryLock(Path file) throws IOException {
    return ask(() -> () -> {});
  }

  @Override
  public void makeFolders(Path folder) throws IOException {
    change(() -> REAL.makeFolders(mount.apply(folder)));
  }

  @Override
  public void makeFolder(Path folder) throws IOException {
    change(() -> REAL.makeFolder(mount.apply(folder)));
  }

  @Override
  public List<String> list(Path folder) throws IOException {
    return ask(() -> REAL.list(mount.apply(folder)));
  }

  @Override
  public BasicFileAttributes attributes(Path file) throws IOException {
    return ask(() -> REAL.attributes(mount.apply(file)));
  }

  @Override
  public InputStream open(Path file) throws IOException {
    return new ByteArrayInputStream(read(file));
  }

  @Override
  public byte[] read(Path file) throws IOException {
    read.add(file);
    if (unreadable.contains(file)) {
      throw new IOException("Input/output error");
    }
    return ask(() -> REAL.read(mount.apply(file)));
  }

  @Override
  public void writeSynced(Path file, ByteString bytes) throws IOException {
    change(
        () -> Files.write(mount.apply(file), bytes.toByteArray(), StandardOpenOption.CREATE_NEW));
  }

  @Override
  public void syncFolder(Path folder) throws IOException {
    list(folder);
  }

  @Override
  public void rename(Path from, Path to) throws IOException {
    change(() -> REAL.rename(mount.apply(from), mount.apply(to)));
  }

  @Override
  public void delete(Path path) throws IOException {
    change(() -> REAL.delete(mount.apply(path)));
  }

  private void change(Change change) throws IOException {
    ask(
        () -> {
          change.run();
          return true;
        });
  }

  private <T> T ask(Operation<T> operation) throws IOException {
    int number = operations++;
    try {
      before.at(number);
      T result = operation.run();
      after.at(number);
      return result;
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
  }
}
