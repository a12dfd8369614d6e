package org.deskfarm.core.store.state;

import static org.deskfarm.format.Replication.COPIES;
import static org.deskfarm.format.wire.Refusal.Reason.INVALID;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Refused;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.policy.OfficePolicy;
import org.deskfarm.format.wire.ChosenFiles;
import org.deskfarm.format.wire.ClockFact;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.PeerInfo;
import org.deskfarm.format.wire.Preparation;
import org.deskfarm.format.wire.PrincipalSet;
import org.deskfarm.format.wire.Purpose;
import org.deskfarm.format.wire.Remove;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.Reservation;
import org.deskfarm.format.wire.StoreFact;
import org.deskfarm.format.wire.StoreRecord;
import org.deskfarm.format.wire.StoredObject;
import org.deskfarm.format.wire.TableRead;
import org.deskfarm.format.wire.TableWrite;
import org.deskfarm.format.wire.TimePassed;
import org.deskfarm.format.wire.VersionRead;
import org.jspecify.annotations.Nullable;

/** The replicated half of the store: peers, objects and their holders, names, puts and trash. */
public final class Catalogue implements JobStorage {
  public final StoreClock clock = new StoreClock();
  public final Leases leases = new Leases();
  public final Peers peers = new Peers(clock);
  public final AvailabilityHistory habits = new AvailabilityHistory(clock, peers);
  public final ObjectTable objects = new ObjectTable(peers);
  public final ObjectLifecycle holdings = new ObjectLifecycle(objects, peers, leases);
  private final FrozenInputs inputs = new FrozenInputs(holdings);
  private final Trash trash = new Trash(clock, holdings, inputs);
  public final Namespace names = new Namespace(clock, trash);
  private final TreeChanges changes = new TreeChanges(names);
  final Outputs outputs = new Outputs(clock, objects, holdings, names, this::tablesReadBy);
  private final KeptStates states = new KeptStates(clock, objects, holdings, names);
  public final CodeShelf code = new CodeShelf(clock, objects, holdings);
  public final Puts puts = new Puts(clock, leases, objects, holdings, names, code);

  public final Restoration restoration = new Restoration(this, outputs);
  public final Sweeps sweeps = new Sweeps(holdings, inputs, peers);
  TableReads.Readers tableReaders = _ -> Map.of();
  private LongSupplier footprintBesides = () -> 0;

  public static Catalogue restore(List<ByteString> snapshot) {
    var in = new Snapshot.Reader(snapshot);
    var catalogue = new Catalogue();
    ClockFact clock = in.next().getClock();
    catalogue.clock.elapsed = clock.getElapsed();
    catalogue.clock.date = clock.getDate();
    catalogue.leases.load(in);
    catalogue.peers.load(in);
    catalogue.habits.load(in);
    catalogue.holdings.load(in);
    catalogue.names.load(in);
    catalogue.states.index();
    catalogue.inputs.load(in);
    catalogue.code.load(in);
    catalogue.puts.load(in);
    catalogue.restoration.load(in);
    catalogue.sweeps.load(in);
    return catalogue;
  }

  /** Catalogues that have applied the same records give equal bytes. */
  public List<ByteString> snapshot() {
    var out = new Snapshot.Writer();
    var times = ClockFact.newBuilder().setElapsed(clock.elapsed).setDate(clock.date);
    out.add(StoreFact.newBuilder().setClock(times));
    leases.save(out);
    peers.save(out);
    habits.save(out);
    holdings.save(out);
    names.save(out);
    inputs.save(out);
    code.save(out);
    puts.save(out);
    restoration.save(out);
    sweeps.save(out);
    return out.finish();
  }

  /**
   * Starts a new history from an old copy. Every lease ends, and objects that the lost history may
   * have committed are never taken for garbage.
   */
  public void recovered(RandomGenerator random) {
    leases.recovered(random);
    holdings.recovered();
    sweeps.recovered();
    trash.hold();
    holdings.eras.newEdition(random.nextLong());
  }

  /** The policy is kept elsewhere, so a restored catalogue must be told it again. */
  public void follow(OfficePolicy policy) {
    habits.waking.follow(policy);
    holdings.limitDisks(habits.waking.diskLimit());
  }

  public Departures departures() {
    return new Departures(this);
  }

  /** The stored size of one copy of everything but parity. */
  public long dataBytes() {
    return objects.dataBytes();
  }

  /** Changes whenever an object or a copy comes or goes. */
  public long summary() {
    long ids = objects.totalDigest();
    return ObjectIds.hash(objects.dataBytes()) + 31 * objects.storedBytes() + objects.count() + ids;
  }

  /** About how much memory a seat needs for all this. */
  public long footprint() {
    return Footprint.RESERVE
        + Footprint.ofTable(objects)
        + (long) peers.members() * Footprint.PEER
        + names.footprint()
        + puts.footprint()
        + restoration.footprint()
        + inputs.footprint()
        + footprintBesides.getAsLong();
  }

  /** Has the footprint count what else a seat keeps. */
  public void sharesMemoryWith(LongSupplier bytes) {
    footprintBesides = bytes;
  }

  @Override
  public boolean stillOpensAs(String typed, long version, Identity user) {
    try {
      return OpenedVersion.of(typed, names, user) == version;
    } catch (Refused gone) {
      return false;
    }
  }

  @Override
  public List<String> snapshotsWith(VersionRead version, Identity user) {
    return names.snapshots.withVersion(version, user);
  }

  @Override
  public boolean exists(String path) {
    return names.find(path) != null;
  }

  @Override
  public boolean isInSnapshot(String typed) {
    return names.snapshots.holding(Paths.ROOT + String.join("/", Paths.names(typed))) != null;
  }

  @Override
  public boolean isReserved(String path) {
    return names.reservations.jobAt(path) != 0;
  }

  @Override
  public boolean hasLostChunks(String path) {
    return outputs.hasLostChunks(path);
  }

  @Override
  public String spelling(String path) {
    return Spellings.inUse(path, names);
  }

  /** Sets the date that new files get. {@link #apply} does so itself. */
  public void setDate(long timeMillis) {
    clock.date = timeMillis;
  }

  /**
   * Applies a committed record, with the same result on every seat.
   *
   * @throws Refused if the record has no effect on any file
   */
  public Reply.Builder apply(StoreRecord record, Identity user, long timeMillis) {
    setDate(timeMillis);
    if (record.hasRefusal()) {
      throw new Refused(record.getRefusal().getReason(), record.getRefusal().getMessage());
    }
    var reply = Reply.newBuilder();
    switch (record.getKindCase()) {
      case BEGIN_PUT -> reply.getStoreBuilder().setPutBegun(puts.begin(record.getBeginPut(), user));
      case ADD_CHUNKS -> puts.add(record.getAddChunks(), user);
      case COMMIT_PUT -> {
        puts.commit(record.getCommitPut(), user, record.getPreparation());
        if (record.getPreparation().getNumber() != 0) {
          reply.getStoreBuilder().setPrepared(record.getPreparation());
        }
      }
      case ABORT_PUT -> puts.abort(record.getAbortPut().getLease(), user);
      case DROP_CODE -> code.dropIfIdle(record.getDropCode());
      case MOVE -> changes.move(record.getMove(), user);
      case REMOVE -> tell(reply, remove(record.getRemove(), user));
      case RESTORE -> changes.restore(record.getRestore(), user);
      case KEEP_SCHEMAS -> {
        names.keep(record.getKeepSchemas(), user);
        names.snapshots.keep(record.getKeepSchemas(), user);
      }
      case EMPTY_TRASH -> tell(reply, changes.emptyTrash(record.getEmptyTrash(), user));
      case CHANGE_RIGHTS -> tell(reply, new Rights(names).apply(record.getChangeRights(), user));
      case CHANGE_SNAPSHOT -> names.snapshots.apply(record.getChangeSnapshot(), user);
      case SNAPSHOT_COPIED ->
          tell(reply, new SnapshotCopies(this).apply(record.getSnapshotCopied()));
      case BEGIN_SWEEP -> sweeps.begin(record.getBeginSweep());
      case NOTE_BACKUP -> sweeps.apply(record.getNoteBackup(), clock.date);
      case RESTORE_STEP -> restoration.apply(record.getRestoreStep(), user);
      case SALVAGE -> tell(reply, new Salvages(this).apply(record.getSalvage(), user));
      case DISCARD_UNNAMED -> {
        leases.discardUnknown();
        trash.release();
      }
      case ERA -> beginEra(record.getEra());
      case PREPARE ->
          reply
              .getStoreBuilder()
              .getPreparedBuilder()
              .setNumber(holdings.eras.count())
              .setMillis(clock.date);
      case DOUBTED -> {
        record.getDoubted().getObjectsList().forEach(leases::doubt);
        trash.hold();
        holdings.eras.newEdition(holdings.eras.now().getMark());
      }
      case JOINED -> join(record.getJoined());
      case LEFT -> peers.left(record.getLeft()).forEach(holdings::discount);
      case COPIES -> holdings.apply(record.getCopies());
      case TRIM -> holdings.apply(record.getTrim());
      case WRONG_PARITY -> holdings.groups.doubt(record.getWrongParity());
      case PARITY_PLAN -> holdings.groups.apply(record.getParityPlan());
      case TIME_PASSED -> timePassed(record.getTimePassed());
      case KIND_NOT_SET -> throw new Refused(INVALID, "this version doesn't know that change");
    }
    return reply;
  }

  /** Returns a notice, which may be empty. */
  private String remove(Remove remove, Identity user) {
    if (remove.hasDrop()) {
      new TableDrops(names, outputs.tables, changes)
          .apply(remove.getPath(), remove.getDrop(), user);
      return "";
    } else if (puts.abortStaging(remove, user) && !exists(remove.getPath())) {
      return "";
    }
    return LostMember.isMeant(remove, names)
        ? new LostMember(this, remove, user).giveUp()
        : changes.remove(remove, user);
  }

  private static void tell(Reply.Builder reply, String notice) {
    if (!notice.isEmpty()) {
      reply.getStoreBuilder().setNotice(notice);
    }
  }

  @Override
  public void includeInBackups(EndedJobs jobs) {
    restoration.include(jobs);
  }

  @Override
  public void findReadersWith(TableReads.Readers readers) {
    tableReaders = readers;
  }

  private @Nullable List<TableRead> tablesReadBy(long job) {
    return tableReaders.readBy(job);
  }

  @Override
  public KeptStates states() {
    return states;
  }

  @Override
  public Selection selection(Identity user) {
    return names.selection(user);
  }

  @Override
  public boolean shows(String path, Identity user) {
    return names.clearance(user).isShown(path);
  }

  @Override
  public @Nullable FileList find(ChosenFiles chosen) {
    return names.find(chosen);
  }

  @Override
  public void freezeInput(long job, FileList files) {
    inputs.freeze(job, files);
  }

  @Override
  public FileList input(long job) {
    return inputs.of(job);
  }

  @Override
  public Stream<Long> frozenInputs() {
    return inputs.unreleased();
  }

  @Override
  public void checkMayWrite(String path, Identity user) {
    names.checkMayReplace(path, user);
  }

  @Override
  public List<PrincipalSet> readersOf(LongStream starts, Identity user) {
    return HeldFiles.readers(starts, user, names);
  }

  @Override
  public void setInputIdle(long job, boolean idle) {
    inputs.setIdle(job, idle);
  }

  @Override
  public void onPurged(Consumer<GoneFiles> listener, Predicate<GoneFiles> inUse) {
    trash.onDestroyed(gone -> listener.accept(GoneFiles.of(gone)));
    trash.spare(version -> inUse.test(GoneFiles.of(List.of(version))));
  }

  @Override
  public void releaseInput(long job) {
    inputs.release(job);
  }

  @Override
  public Manifest code(String path) {
    return code.use(Paths.tidy(path));
  }

  @Override
  public void pin(long object) {
    holdings.pin(object);
  }

  @Override
  public void unpin(long object) {
    holdings.unpin(object);
  }

  @Override
  public void releaseSoon(LongList held) {
    holdings.deferred.release(held);
  }

  @Override
  public void release(long object) {
    holdings.release(object);
  }

  @Override
  public Reservation planOutput(String path, Identity user, boolean replace, TableWrite write) {
    return outputs.plan(path, user, replace, write);
  }

  @Override
  public TableCommits tables() {
    return outputs.tables;
  }

  @Override
  public boolean standsInWayOf(long job, Identity user) {
    Clearance clearance = names.clearance(user);
    return names
        .reservations
        .pathsOf(job)
        .map(clearance::audienceAt)
        .anyMatch(place -> clearance.hosts(place) || clearance.governs(place.owner()));
  }

  @Override
  public void reserve(Reservation reservation, Identity user) {
    outputs.reserve(reservation, user);
  }

  @Override
  public void checkOutputKeepsOwner(
      String path, Identity submitter, List<PrincipalSet> inputReaders) {
    outputs.checkKeepsOwner(path, submitter, inputReaders);
  }

  @Override
  public void limitOutput(String path, Identity submitter, List<PrincipalSet> inputReaders) {
    outputs.limit(path, submitter, inputReaders);
  }

  @Override
  public boolean holdsOutput(String path, long job) {
    return outputs.holds(path, job);
  }

  @Override
  public long writerOf(String path) {
    return outputs.writerOf(path);
  }

  @Override
  public LongSet storedOutputs() {
    return outputs.stored(trash.within(Paths.ROOT));
  }

  @Override
  public long version(String path) {
    return outputs.version(path);
  }

  @Override
  public long elapsedMillis() {
    return clock.elapsed;
  }

  @Override
  public void unreserve(String path) {
    names.reservations.remove(path);
  }

  @Override
  public int openLease() {
    return leases.open();
  }

  @Override
  public void closeLease(int lease) {
    leases.close(lease);
  }

  @Override
  public boolean narrowLease(int lease, List<Long> attempts) {
    leases.narrow(lease, attempts);
    return leases.isOpen(lease);
  }

  @Override
  public boolean leaseAdmits(long object) {
    return leases.admits(object);
  }

  @Override
  public boolean acceptable(StoredObject object) {
    long id = object.getObject().getId();
    return leases.admits(id)
        && !objects.contains(id)
        && holdings.holders(object.getCopiesList()).size() >= COPIES;
  }

  @Override
  public void add(StoredObject object, Purpose purpose) {
    ObjectPurpose kind =
        switch (purpose) {
          case MAP_OUTPUT -> ObjectPurpose.MAP_OUTPUT;
          case CODE -> ObjectPurpose.CODE;
          case FILE, UNRECOGNIZED -> ObjectPurpose.UNCOMMITTED;
        };
    holdings.add(object.getObject(), kind, object.getCopiesList());
  }

  @Override
  public int copies(long object) {
    return objects.contains(object) ? objects.copies(object) : 0;
  }

  @Override
  public void publish(String path, String owner, List<NamedFile> files, Preparation preparation) {
    outputs.publish(path, owner, files, preparation);
  }

  @Override
  public CommitDraft draft(
      String path, String owner, List<NamedFile> files, Preparation preparation) {
    return outputs.draft(path, owner, files, preparation);
  }

  @Override
  public OutputTree newOutput(String path) {
    return outputs.newTree(path);
  }

  @Override
  public void publish(String path, String owner, OutputTree files, Preparation preparation) {
    outputs.publish(path, owner, files, preparation);
  }

  @Override
  public CommitDraft draft(String path, String owner, OutputTree files, Preparation preparation) {
    return outputs.draft(path, owner, files, preparation);
  }

  @Override
  public List<Long> failedAfterCommit() {
    return holdings.failedAfterCommit;
  }

  private void beginEra(long mark) {
    // A recovery before 0.3.0 could not hold the trash.
    if (!holdings.eras.anyBegun() && leases.anyUndecided()) {
      trash.hold();
    }
    holdings.eras.begin(mark);
  }

  private void join(PeerInfo info) {
    PeerRecord known = peers.named(info.getContact().getName());
    if (known != null && known.info.getDisk() != info.getDisk()) {
      holdings.lose(known);
    }
    // The record may have been logged before a drain was applied.
    peers.join(known != null ? info.toBuilder().setDraining(!known.stays()).build() : info);
  }

  private void timePassed(TimePassed passed) {
    clock.elapsed += passed.getMillis();
    peers.timePassed(passed).forEach(holdings::lose);
    habits.timePassed(passed.getMillis(), objects.pinnedBytes());
    habits.read(passed.getReadList());
    if (habits.waking.timePassed(clock.date, passed.getWakingSeen())) {
      holdings.limitDisks(habits.waking.diskLimit());
    }
    if (holdings.deferred.pending()) {
      holdings.deferred.step();
    } else {
      inputs.step();
    }
    trash.expire();
    sweeps.timePassed(passed.getSweptList());
    code.expire();
    puts.expire();
  }
}
