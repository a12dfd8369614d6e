package org.deskfarm.peer.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.deskfarm.net.BusyFiles.retrying;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.deskfarm.format.wire.TagBatch;

/** A folder of numbered files, each with one batch of tags. For one thread. */
final class TagFiles {
  private static final int MAGIC_AND_VERSION = 0x44465401; // "DFT", 1
  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  private final Path folder;
  private final Volume volume;

  TagFiles(Path folder, Volume volume) {
    this.folder = folder;
    this.volume = volume;
  }

  Path folder() {
    return folder;
  }

  /** In ascending order. It also removes a write that was cut short. */
  List<Long> list() throws IOException {
    if (Files.notExists(folder)) {
      return List.of();
    }
    try {
      volume.delete(draft());
    } catch (IOException _) {
      // The tags on a disk that has become read-only are as good as any.
    }
    try (Stream<Path> files = Files.list(folder)) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(name -> name.matches("[0-9]{1,18}"))
          .map(Long::valueOf)
          .sorted()
          .toList();
    }
  }

  /** Empty if the file is damaged or gone. */
  TagBatch read(long number) throws IOException {
    byte[] bytes;
    try (InputStream in = Channels.newInputStream(volume.openToRead(fileOf(number)))) {
      bytes = in.readAllBytes();
    } catch (NoSuchFileException _) {
      return TagBatch.getDefaultInstance();
    }
    ByteBuffer file = ByteBuffer.wrap(bytes);
    if (bytes.length < HEADER_BYTES
        || file.getInt() != MAGIC_AND_VERSION
        || file.getInt() != checksum(file.slice())) {
      return TagBatch.getDefaultInstance();
    }
    return TagBatch.parseFrom(file);
  }

  /** Returns once it is synced. It takes the place of any file of that number, all at once. */
  void write(long number, TagBatch batch) throws IOException, InterruptedException {
    byte[] content = batch.toByteArray();
    ByteBuffer bytes = ByteBuffer.allocate(HEADER_BYTES + content.length);
    bytes.putInt(MAGIC_AND_VERSION).putInt(checksum(ByteBuffer.wrap(content))).put(content).flip();
    replace(fileOf(number), bytes);
  }

  /** The same for any file in the folder. */
  void replace(Path path, ByteBuffer bytes) throws IOException, InterruptedException {
    if (Files.notExists(folder)) {
      Files.createDirectories(folder);
      volume.syncFolder(folder.resolve(".."));
    }
    try (FileChannel file = FileChannel.open(draft(), CREATE, TRUNCATE_EXISTING, WRITE)) {
      while (bytes.hasRemaining()) {
        file.write(bytes);
      }
      volume.syncFile(file);
    }
    retrying(() -> volume.rename(draft(), path));
    volume.syncFolder(folder);
  }

  void delete(long number) throws IOException, InterruptedException {
    retrying(() -> volume.delete(fileOf(number)));
  }

  private Path fileOf(long number) {
    return folder.resolve(Long.toString(number));
  }

  private Path draft() {
    return folder.resolve("draft");
  }

  private static int checksum(ByteBuffer content) {
    var crc = new CRC32C();
    crc.update(content);
    return (int) crc.getValue();
  }
}
