package org.deskfarm.peer.seat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.deskfarm.core.quorum.log.MetadataBackupStore;
import org.deskfarm.core.quorum.log.SealedCopy;
import org.deskfarm.core.quorum.log.SeatDisk;
import org.deskfarm.format.wire.CatalogueCopy;
import org.deskfarm.format.wire.CopyHead;
import org.deskfarm.format.wire.CopyLabel;
import org.deskfarm.format.wire.CopyPiece;
import org.deskfarm.format.wire.SeatRecord;
import org.deskfarm.net.CatalogueSeal;
import org.deskfarm.net.Credentials;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A peer's sealed copy of the catalogue: its pieces, framed as a seat's log is. */
public final class CopyFile implements MetadataBackupStore {
  private static final Logger LOG = LoggerFactory.getLogger(CopyFile.class);

  private interface Write {
    void run() throws IOException;
  }

  private final Path folder;
  private final Path file;
  private final Executor loop;
  private final Credentials credentials;
  private final Executor background =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("catalogue-copy").daemon().factory());

  /** Only the loop sets it. */
  private @Nullable CompletableFuture<CatalogueSeal> seal;

  /** Only the background thread touches it. */
  private @Nullable LogFile draft;

  /** {@code folder} is the one that {@link SeatFiles} keeps. */
  public CopyFile(Path folder, Executor loop, Credentials credentials) {
    this.folder = folder;
    this.loop = loop;
    this.credentials = credentials;
    file = folder.resolve("catalogue-copy");
  }

  @Override
  public void prepareToSeal() {
    if (seal == null) {
      seal =
          CompletableFuture.supplyAsync(
              () -> {
                var made = new CatalogueSeal(credentials);
                // The first use loads the cipher's library.
                var _ = made.seal(CopyLabel.getDefaultInstance(), ByteString.EMPTY);
                return made;
              },
              task -> Thread.ofPlatform().name("sealing-key").daemon().start(task));
    }
  }

  @Override
  public CopyPiece seal(CopyLabel label, ByteString content) {
    prepareToSeal();
    return Objects.requireNonNull(seal).join().seal(label, content);
  }

  @Override
  public void draft(CopyPiece piece, Consumer<Boolean> done) {
    write(
        done,
        () -> {
          if (piece.getLabel().getNumber() == 0) {
            discardDraft();
            draft = LogFile.draft(Files.createDirectories(folder), framed(piece));
          } else {
            Objects.requireNonNull(draft).append(framed(piece));
          }
        });
  }

  @Override
  public void install(boolean keepOld, Consumer<Boolean> done) {
    write(
        done,
        () -> {
          if (keepOld) {
            LogFile.setAside(file);
          }
          Objects.requireNonNull(draft).install(file);
          draft = null;
        });
  }

  @Override
  public void extend(CopyPiece piece, Consumer<Boolean> done) {
    // Opened each time, so that a file which has been cleaned away is noticed.
    write(
        done,
        () -> {
          try (LogFile copy = LogFile.open(file, SeatKeys.NONE)) {
            copy.append(framed(piece));
          }
        });
  }

  @Override
  public void fetch(Consumer<CatalogueCopy> fetched) {
    read(false, fetched);
  }

  @Override
  public void load(Consumer<CatalogueCopy> loaded) {
    read(true, loaded);
  }

  private void read(boolean mend, Consumer<CatalogueCopy> fetched) {
    background.execute(
        () -> {
          CatalogueCopy copy = read(mend);
          loop.execute(() -> fetched.accept(copy));
        });
  }

  private void write(Consumer<Boolean> done, Write write) {
    background.execute(
        () -> {
          try {
            write.run();
            loop.execute(() -> done.accept(true));
          } catch (IOException e) {
            LOG.warn("Can't keep a copy of the catalogue: {}", e.toString());
            loop.execute(() -> done.accept(false));
          }
        });
  }

  private void discardDraft() throws IOException {
    LogFile old = draft;
    draft = null;
    if (old != null) {
      old.discard();
    }
  }

  private static List<SeatRecord> framed(CopyPiece piece) {
    return List.of(SeatRecord.newBuilder().setCopyPiece(piece.toByteString()).build());
  }

  private CatalogueCopy read(boolean mend) {
    var copy = CatalogueCopy.newBuilder();
    if (Files.notExists(file)) {
      return copy.build();
    }
    try {
      LogFile.Found found = LogFile.read(file, SeatKeys.NONE);
      List<SeatRecord> records = found.records();
      boolean damaged = found.condition() == SeatDisk.Condition.DAMAGED;
      if (records.isEmpty() || records.getFirst().hasCopyPiece()) {
        copy.mergeFrom(SealedCopy.of(records.stream().map(SeatRecord::getCopyPiece).toList()));
      } else if (!damaged) {
        copy.mergeFrom(format1(records.stream().map(SeatRecord::getPart).toList()));
      }
      if (found.unreadable()) {
        copy.setUnreadable(true);
      } else if (mend && damaged) {
        // The pieces before the damage are an older copy, which a leader can continue.
        LOG.warn("{} is damaged after {} pieces", file, records.size());
        LogFile.draft(folder, records).install(file);
      } else if (mend) {
        LogFile.mend(file, found, SeatKeys.NONE);
      }
    } catch (IOException | UncheckedIOException e) {
      LOG.warn("Can't use {}: {}", file, e.toString());
      copy.setUnreadable(true);
    }
    return copy.build();
  }

  private static CatalogueCopy format1(List<ByteString> parts) throws IOException {
    return CatalogueCopy.newBuilder()
        .setHead(CopyHead.parseFrom(parts.getFirst()))
        .addAllParts(parts.subList(1, parts.size()))
        .build();
  }
}
