package org.deskfarm.peer.seat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.deskfarm.core.seats.CopyShelf;
import org.deskfarm.core.seats.SeatDisk;
import org.deskfarm.format.wire.CatalogueCopy;
import org.deskfarm.format.wire.CopyHead;
import org.deskfarm.format.wire.SeatRecord;
import org.deskfarm.net.CatalogueSeal;
import org.deskfarm.net.Credentials;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A peer's sealed copy of the catalogue: its head and then its parts, framed as a seat's log is.
 */
public final class CopyFile implements CopyShelf {
  private static final Logger LOG = LoggerFactory.getLogger(CopyFile.class);

  private final Path folder;
  private final Path file;
  private final Executor loop;
  private final Credentials credentials;
  private final Executor background =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("catalogue-copy").daemon().factory());

  /** {@code folder} is the one that {@link SeatFiles} keeps. */
  public CopyFile(Path folder, Executor loop, Credentials credentials) {
    this.folder = folder;
    this.loop = loop;
    this.credentials = credentials;
    file = folder.resolve("catalogue-copy");
  }

  @Override
  public void seal(List<ByteString> snapshot, Consumer<List<ByteString>> sealed) {
    background.execute(
        () -> {
          List<ByteString> parts = CatalogueSeal.seal(credentials, snapshot);
          loop.execute(() -> sealed.accept(parts));
        });
  }

  @Override
  public void keep(CatalogueCopy copy) {
    List<SeatRecord> records =
        Stream.concat(Stream.of(copy.getHead().toByteString()), copy.getPartsList().stream())
            .map(part -> SeatRecord.newBuilder().setPart(part).build())
            .toList();
    background.execute(() -> write(records));
  }

  @Override
  public void fetch(Consumer<CatalogueCopy> fetched) {
    background.execute(
        () -> {
          CatalogueCopy copy = read();
          loop.execute(() -> fetched.accept(copy));
        });
  }

  private void write(List<SeatRecord> records) {
    try {
      LogFile draft = LogFile.draft(folder, records);
      try {
        draft.install(file);
      } finally {
        draft.discard();
      }
    } catch (IOException e) {
      LOG.warn("Can't keep a copy of the catalogue: {}", e.toString());
    }
  }

  private CatalogueCopy read() {
    try {
      if (Files.exists(file)) {
        SeatDisk.Contents contents = LogFile.read(file);
        List<ByteString> parts = contents.records().stream().map(SeatRecord::getPart).toList();
        if (contents.condition() == SeatDisk.Condition.INTACT) {
          return CatalogueCopy.newBuilder()
              .setHead(CopyHead.parseFrom(parts.getFirst()))
              .addAllParts(parts.subList(1, parts.size()))
              .build();
        }
        LOG.warn("{} is damaged", file);
      }
    } catch (IOException e) {
      LOG.warn("Can't read {}: {}", file, e.toString());
    }
    return CatalogueCopy.getDefaultInstance();
  }
}
