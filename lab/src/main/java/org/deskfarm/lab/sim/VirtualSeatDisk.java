package org.deskfarm.lab.sim;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.locks.Condition;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.deskfarm.core.quorum.client.Directory;
import org.deskfarm.core.quorum.log.MetadataBackupStore;
import org.deskfarm.core.quorum.log.SealedCopy;
import org.deskfarm.core.quorum.log.SeatDisk;
import org.deskfarm.format.wire.CatalogueCopy;
import org.deskfarm.format.wire.CopyLabel;
import org.deskfarm.format.wire.CopyPiece;
import org.deskfarm.format.wire.Sealed;
import org.deskfarm.format.wire.SeatRecord;
import org.deskfarm.format.wire.Seating;
import org.jspecify.annotations.Nullable;

/**
 * What a simulated PC keeps of the coordinator: its seat's log, its copy of the catalogue and its
 * directory. It outlives processes, and a power cut takes what was not synced.
 */
public final class VirtualSeatDisk {
  private static final long DIRECTORY_SAVE_MILLIS = 1_000;

  private final Timeline timeline;
  private final Deque<Runnable> unsynced = new ArrayDeque<>();
  private List<SeatRecord> log = new ArrayList<>();
  private SeatDisk.Condition condition;

  /** Whether the last process to use this disk is known to have run on this PC. */
  private boolean bookmarked;

  private List<ByteString> copy = new ArrayList<>();
  private Seating remembered = Seating.getDefaultInstance();
  private LongSupplier syncMicros = () -> 1_000;
  private int roomForPieces = Integer.MAX_VALUE;
  private long seatsChangedAt;
  private long replaying;
  private SeatDisk.Stops stops = SeatDisk.Stops.NONE;
  private final List<List<SeatRecord>> logsSetAside = new ArrayList<>();
  private final List<ByteString> piecesSetAside = new ArrayList<>();

  public VirtualSeatDisk(Timeline timeline, boolean founding) {
    this.timeline = timeline;
    condition = founding ? SeatDisk.Condition.FOUNDING : SeatDisk.Condition.INTACT;
  }

  /** As on a disk that is nearly full: a draft of the sealed copy fails beyond this many pieces. */
  public void hasRoomFor(int pieces) {
    roomForPieces = pieces;
  }

  public void syncsTake(LongSupplier micros) {
    syncMicros = micros;
  }

  /** An image of what is synced, as a backup or a cloning tool would take. */
  public VirtualSeatDisk image() {
    var image = new VirtualSeatDisk(timeline, false);
    image.log = new ArrayList<>(log);
    image.condition = condition;
    image.copy = new ArrayList<>(copy);
    image.remembered = remembered;
    image.syncMicros = syncMicros;
    return image;
  }

  /**
   * An image as a program that copies files would take, which a peer can tell from the original.
   */
  public VirtualSeatDisk fileCopy() {
    VirtualSeatDisk copied = image();
    copied.condition =
        copied.condition == SeatDisk.Condition.INTACT ? SeatDisk.Condition.COPIED : condition;
    return copied;
  }

  /** As on a PC whose caches were emptied, or that restarted and has no card to be known by. */
  public void loseBookmark() {
    bookmarked = false;
  }

  /** A person's word that this copy is the latest. */
  public void declareMoved() {
    if (condition == SeatDisk.Condition.COPIED) {
      condition = SeatDisk.Condition.INTACT;
      bookmarked = true;
    }
  }

  /** Makes the log unreadable from a random record on. */
  public void damage() {
    if (!log.isEmpty()) {
      log.subList(timeline.random().nextInt(log.size()), log.size()).clear();
      condition = SeatDisk.Condition.DAMAGED;
    }
  }

  /** When a change of members was last written to the log. */
  public long seatsChangedAt() {
    return seatsChangedAt;
  }

  public boolean holdsCopy() {
    return !copy.isEmpty();
  }

  public List<List<SeatRecord>> logsSetAside() {
    return List.copyOf(logsSetAside);
  }

  /** Every record and piece that is synced, in use or set aside. */
  public Stream<ByteString> bytes() {
    Stream<SeatRecord> records =
        Stream.concat(log.stream(), logsSetAside.stream().flatMap(List::stream));
    return Stream.concat(
        records.map(SeatRecord::toByteString),
        Stream.concat(copy.stream(), piecesSetAside.stream()));
  }

  public boolean holdsLog() {
    return !log.isEmpty();
  }

  /** The disk as a new process sees it. Of the last one's unsynced writes, only some are there. */
  public Mount mount(VirtualLoop loop) {
    settle(timeline.random().nextInt(unsynced.size() + 1));
    unsynced.clear();
    return new Mount(loop);
  }

  /** The models seal nothing. */
  public static CopyPiece unsealed(CopyLabel label, ByteString content) {
    return CopyPiece.newBuilder()
        .setLabel(label)
        .setContent(Sealed.newBuilder().setCiphertext(content))
        .build();
  }

  private void settle(int writes) {
    for (int write = 0; write < writes; write++) {
      unsynced.remove().run();
    }
  }

  /** One process's use of the disk. Sealing is left out: a simulated copy is plain. */
  public final class Mount implements SeatDisk, MetadataBackupStore {
    private final VirtualLoop loop;
    private List<Runnable> waiting = new ArrayList<>();
    private boolean syncing;
    private List<ByteString> draft = new ArrayList<>();
    private @Nullable Seating unsaved;

    private Mount(VirtualLoop loop) {
      this.loop = loop;
      long times = replaying == stops.entry() ? stops.times() + 1 : 1;
      stops = replaying == 0 ? Stops.NONE : new Stops(replaying, times);
      replaying = 0;
    }

    /** A process that ends in good order does this at once. */
    public void saveDirectory() {
      remembered = unsaved == null ? remembered : unsaved;
      unsaved = null;
    }

    public Directory.Memory memory() {
      return new Directory.Memory() {
        @Override
        public Seating load() {
          return remembered;
        }

        @Override
        public void save(Seating seating) {
          if (unsaved == null) {
            loop.after(DIRECTORY_SAVE_MILLIS, () -> saveDirectory());
          }
          unsaved = seating;
        }
      };
    }

    @Override
    public Contents load() {
      boolean original = bookmarked && condition == Condition.INTACT;
      bookmarked = true;
      return new Contents(original ? Condition.ORIGINAL : condition, List.copyOf(log));
    }

    @Override
    public void replaying(long index) {
      replaying = loop.dead() ? replaying : index;
    }

    @Override
    public Stops stops() {
      return stops;
    }

    @Override
    public void append(SeatRecord record) {
      if (record.getEntry().getOperation().hasMembership()) {
        seatsChangedAt = timeline.millis();
      }
      unsynced.add(() -> log.add(record));
    }

    @Override
    public void replace(List<SeatRecord> records) {
      unsynced.add(
          () -> {
            log = new ArrayList<>(records);
            condition = Condition.INTACT;
          });
      sync(() -> {});
    }

    @Override
    public void setAside(List<SeatRecord> records) {
      unsynced.add(() -> logsSetAside.add(log));
      replace(records);
    }

    @Override
    public void compact(List<SeatRecord> records) {
      replace(records);
    }

    @Override
    public void sync(Runnable done) {
      waiting.add(done);
      startSync();
    }

    private void startSync() {
      if (syncing || waiting.isEmpty()) {
        return;
      }
      syncing = true;
      List<Runnable> covered = waiting;
      waiting = new ArrayList<>();
      int writes = unsynced.size();
      timeline.atMicros(
          timeline.micros() + syncMicros.getAsLong(),
          () -> {
            if (!loop.dead()) {
              settle(writes);
              covered.forEach(loop::execute);
              syncing = false;
              startSync();
            }
          });
    }

    @Override
    public CopyPiece seal(CopyLabel label, ByteString content) {
      return unsealed(label, content);
    }

    @Override
    public void draft(CopyPiece piece, Consumer<Boolean> done) {
      draft = piece.getLabel().getNumber() == 0 ? new ArrayList<>() : draft;
      draft.add(piece.toByteString());
      boolean fits = draft.size() <= roomForPieces;
      sync(() -> done.accept(fits));
    }

    @Override
    public void install(boolean keepOld, Consumer<Boolean> done) {
      List<ByteString> pieces = draft;
      unsynced.add(
          () -> {
            piecesSetAside.addAll(keepOld ? copy : List.of());
            copy = pieces;
          });
      sync(() -> done.accept(true));
    }

    @Override
    public void extend(CopyPiece piece, Consumer<Boolean> done) {
      unsynced.add(() -> copy.add(piece.toByteString()));
      sync(() -> done.accept(true));
    }

    @Override
    public void fetch(Consumer<CatalogueCopy> fetched) {
      loop.execute(() -> fetched.accept(SealedCopy.of(copy)));
    }
  }
}
