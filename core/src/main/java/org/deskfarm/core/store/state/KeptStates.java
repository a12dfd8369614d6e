package org.deskfarm.core.store.state;

import static org.deskfarm.format.wire.Refusal.Reason.EXISTS;

import com.google.protobuf.InvalidProtocolBufferException;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.deskfarm.core.env.DamagedState;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Refused;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.KeptFile;
import org.deskfarm.format.wire.KeptState;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.Reservation;
import org.jspecify.annotations.Nullable;

/**
 * The states that incremental jobs keep. Each is one file in the tree, whose chunks are its runs.
 * So it is owned, moved, removed, checked and repaired as any file is, but can't be read as one.
 */
public final class KeptStates {
  /** Among a state's sources, this stands for every file. */
  private static final long ANY_FILE = 0;

  private final StoreClock clock;
  private final ObjectTable table;
  private final ObjectLifecycle holdings;
  private final Namespace names;

  /** Every state in the tree and the trash, with the contents of the files that its runs hold. */
  private final Map<Inode, LongSet> sources = new LinkedHashMap<>();

  KeptStates(StoreClock clock, ObjectTable table, ObjectLifecycle holdings, Namespace names) {
    this.clock = clock;
    this.table = table;
    this.holdings = holdings;
    this.names = names;
    names.trash.onDestroyed(this::purged);
  }

  /** Follows the loading of a snapshot. */
  void index() {
    names.files().filter(Inode::isKeptState).forEach(node -> enter(node, parse(node)));
  }

  public @Nullable KeptState find(String path) {
    Inode node = names.find(path);
    return node != null && node.isKeptState() ? parse(node) : null;
  }

  /** About how much of a seat's memory the state at this path takes. */
  public long footprint(String path) {
    return names.get(path).footprint();
  }

  /** As {@link JobStorage#spelling}. */
  public String spelling(String path) {
    return Spellings.inUse(path, names);
  }

  /** One copy of them all. */
  public long bytes() {
    return sources.keySet().stream().mapToLong(node -> node.packed().size()).sum();
  }

  public LongList runsOfThoseWrittenSince(long date) {
    LongList runs = new LongArrayList();
    sources.keySet().stream()
        .filter(node -> node.createdMillis >= date)
        .forEach(node -> node.packed().forEachObject(runs::add));
    return runs;
  }

  /** Refuses unless the user's job may keep its state at this tidy path now. */
  public void check(String path, Identity user) {
    long other = names.reservations.jobAt(path);
    if (other != 0) {
      throw new Refused(
          EXISTS, path + " is in use by job " + other + "; wait for that job, or cancel it");
    }
    names.checkReplaceable(path, user);
    Inode old = names.find(path);
    if (old != null && !old.isKeptState() && !(old.isFolder() && old.children().isEmpty())) {
      throw new Refused(
          EXISTS, path + " exists, and is no kept state; give --incremental a path of its own");
    }
  }

  /** Keeps every other job from a path that has been checked. */
  public void reserve(String path, long job, String user) {
    names.reservations.add(
        Reservation.newBuilder()
            .setPath(path)
            .setOwner(names.ownerAt(path, user))
            .setJob(job)
            .setReplace(true)
            .build());
  }

  /** Keeps a run for a job, whatever becomes of its state, until {@link JobStorage#release}. */
  public void hold(long object) {
    holdings.hold(object);
  }

  /** Whether one of a job's input files still has the path that it was read under. */
  public boolean inPlace(FileList files, int file) {
    return files.node(file).equals(names.findReadable(files.path(file)));
  }

  /**
   * Ends a reservation, and swaps the state in; or leaves none, if it is null. The old one does not
   * go to the trash, where it would take room for days.
   */
  public void publish(String path, String payer, @Nullable KeptState state) {
    String ownerOfPlace = names.endReservation(path);
    String owner = names.find(path) == null ? ownerOfPlace : names.ownerAt(path, ownerOfPlace);
    if (state != null) {
      StateRuns.objects(state).forEach(run -> holdings.hold(run.getId()));
    }
    names.purge(path);
    if (state != null) {
      // They are dropped at different times, so they share no parity.
      protect(StateRuns.objects(state.getBase()));
      protect(StateRuns.objects(state.getMapsList()));
      Inode node = Inode.file(owner, clock.date, Manifest.getDefaultInstance()).paidBy(payer);
      node.setKeptState(state.toByteString(), manifest(state));
      names.attach(path, node, owner, false);
      enter(node, state);
    }
  }

  /** Drops the runs that a PC made, or helped to fold. */
  public void dropWorkOf(String peer) {
    if (!sources.isEmpty()) {
      shrink(
          state -> StateRuns.withoutWorkOf(state, peer),
          "PC " + peer + " made kept runs, and was then put in quarantine");
    }
  }

  /** These files are gone for good, and so are the runs that hold their records. */
  void purged(List<Inode> gone) {
    if (sources.isEmpty()) {
      return;
    }
    var contents = new LongOpenHashSet();
    gone.stream()
        .flatMap(Inode::files)
        .filter(file -> sources.remove(file) == null && file.packed().chunkCount() > 0)
        .forEach(file -> contents.add(file.packed().start()));
    if (!contents.isEmpty()) {
      contents.add(ANY_FILE);
    }
    if (sources.values().stream()
        .anyMatch(each -> contents.longStream().anyMatch(each::contains))) {
      shrink(
          state -> {
            boolean all = shipped(state).anyMatch(contents::contains);
            return StateRuns.withoutFiles(
                state, file -> all || contents.contains(state.getFiles(file).getContent()));
          },
          "a file that kept runs held was purged");
    }
  }

  private void shrink(UnaryOperator<KeptState> change, String why) {
    names.rewriteStates(
        node -> {
          KeptState before = parse(node);
          KeptState after = change.apply(before);
          if (after.equals(before)) {
            return;
          }
          KeptState.Builder rest = after.toBuilder().setRevision(after.getRevision() + 1);
          if (StateRuns.isEmpty(after)) {
            rest.clearKey();
          }
          KeptState smaller = rest.setLoss(why).build();
          StateRuns.objects(smaller).forEach(run -> holdings.hold(run.getId()));
          node.packed().forEachObject(holdings::release);
          node.setKeptState(smaller.toByteString(), manifest(smaller));
          enter(node, smaller);
        });
  }

  private void protect(Stream<ObjectRef> runs) {
    var ids = LongArrayList.toList(runs.mapToLong(ObjectRef::getId));
    ids.longStream()
        .filter(id -> table.kind(id) == ObjectPurpose.MAP_OUTPUT)
        .forEach(id -> table.setKind(id, ObjectPurpose.UNCOMMITTED));
    holdings.groups.protect(ids, ObjectPurpose.OUTPUT);
  }

  private void enter(Inode node, KeptState state) {
    LongStream mapped = StateRuns.filesWithRuns(state).mapToLong(KeptFile::getContent);
    sources.put(node, LongOpenHashSet.toSet(LongStream.concat(mapped, shipped(state))));
  }

  /** The files whose rows may be in any of its runs. Version 1, which no job reuses, noted none. */
  private static LongStream shipped(KeptState state) {
    if (StateRuns.isEmpty(state)) {
      return LongStream.empty();
    }
    return state.getVersion() == 1
        ? LongStream.of(ANY_FILE)
        : state.getShippedList().stream().mapToLong(Long::longValue);
  }

  private static Manifest manifest(KeptState state) {
    var manifest = Manifest.newBuilder();
    StateRuns.objects(state)
        .forEach(
            run ->
                manifest
                    .addChunks(Chunk.newBuilder().setObject(run).setOffset(manifest.getSize()))
                    .setSize(manifest.getSize() + run.getSize()));
    return manifest.build();
  }

  public static KeptState parse(Inode file) {
    try {
      return KeptState.parseFrom(file.keptState());
    } catch (InvalidProtocolBufferException _) {
      throw new DamagedState("a kept state");
    }
  }
}
