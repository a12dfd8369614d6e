package org.deskfarm.core.store.state;

import static java.util.Objects.requireNonNull;
import static org.deskfarm.format.wire.Refusal.Reason.EXISTS;
import static org.deskfarm.format.wire.Refusal.Reason.INVALID;
import static org.deskfarm.format.wire.Refusal.Reason.UNAVAILABLE;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Refused;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.Replication;
import org.deskfarm.format.wire.BackupPage;
import org.deskfarm.format.wire.CopiesChanged;
import org.deskfarm.format.wire.RestoreBegin;
import org.deskfarm.format.wire.RestoreStep;
import org.deskfarm.format.wire.SnapshotFact;
import org.deskfarm.format.wire.StoreFact;
import org.deskfarm.format.wire.StoreReply;
import org.deskfarm.format.wire.StoredObject;
import org.jspecify.annotations.Nullable;

/**
 * Makes the catalogue's part of a backup, and takes one into an empty store. A restore's objects
 * enter as they arrive, each with one hold, and its last step gives all the names at once.
 */
public final class Restoration {
  public static final int VERSION = 3;

  /** The files of one put or output. */
  private record Origin(long birth, long createdMillis) {}

  private final Catalogue catalogue;
  private final Outputs outputs;
  private final List<ByteString> parts = new ArrayList<>();
  private @Nullable EndedJobs jobs;

  /** 0 unless a restore is unfinished. */
  private long run;

  /**
   * Jobs' numbers up to this are set aside for the backup's. A snapshot of release 0.4.0 doesn't
   * say, and then it is the greatest number.
   */
  private long reservedJobs;

  Restoration(Catalogue catalogue, Outputs outputs) {
    this.catalogue = catalogue;
    this.outputs = outputs;
  }

  void include(EndedJobs ended) {
    jobs = ended;
  }

  /** For the leader. It has every file's key. */
  public PagedAnswers.Answer backUp() {
    var out = new Snapshot.Writer();
    out.isOutput = file -> outputs.writtenByJob(file.packed());
    catalogue.names.backUp(out);
    List<ByteString> reports = requireNonNull(jobs).images();
    reports.forEach(job -> out.add(StoreFact.newBuilder().setEndedJob(job)));
    var page = BackupPage.newBuilder().setEras(catalogue.holdings.eras.toFact().toByteString());
    page.setRestoring(run != 0)
        .setSerial(catalogue.sweeps.serial())
        .getHeadBuilder()
        .setVersion(VERSION)
        .setTimeMillis(catalogue.clock.date)
        .setLastJob(jobs.lastJob())
        .addAllFolders(catalogue.sweeps.backups())
        .setFootprint(
            catalogue.names.footprint()
                + Footprint.ofMessage(reports.stream().mapToLong(ByteString::size).sum()));
    Deque<ByteString> left = new ArrayDeque<>(out.finish());
    return new PagedAnswers.Answer() {
      @Override
      public int references() {
        return 0;
      }

      @Override
      public boolean hasNext() {
        return !left.isEmpty();
      }

      @Override
      public StoreReply.Builder next() {
        StoreReply.Builder reply = StoreReply.newBuilder().setBackup(page.setPart(left.remove()));
        page.clear();
        return reply;
      }
    };
  }

  void apply(RestoreStep step, Identity admin) {
    if (!step.hasBegin() && (run == 0 || step.getRun() != run)) {
      throw new Refused(INVALID, "another restore has begun or ended since this one began");
    }
    switch (step.getKindCase()) {
      case BEGIN -> begin(step.getBegin(), step.getRun());
      case OBJECTS -> add(step.getObjects().getObjectsList());
      case PART -> parts.add(step.getPart());
      case FINISH -> finish(step.getFinish(), admin);
      case KIND_NOT_SET -> throw new Refused(INVALID, "this version doesn't know that change");
    }
  }

  public long footprint() {
    return Footprint.ofName(parts.stream().mapToLong(ByteString::size).sum());
  }

  void save(Snapshot.Writer out) {
    if (run != 0) {
      var reserved = RestoreBegin.newBuilder().setLastJob(reservedJobs);
      out.add(
          StoreFact.newBuilder()
              .setRestoring(RestoreStep.newBuilder().setRun(run).setBegin(reserved)));
      parts.forEach(
          part ->
              out.add(StoreFact.newBuilder().setRestoring(RestoreStep.newBuilder().setPart(part))));
    }
  }

  void load(Snapshot.Reader in) {
    if (in.at(StoreFact.KindCase.RESTORING)) {
      RestoreStep first = in.next().getRestoring();
      run = first.getRun();
      reservedJobs = first.hasBegin() ? first.getBegin().getLastJob() : Long.MAX_VALUE;
    }
    while (in.at(StoreFact.KindCase.RESTORING)) {
      parts.add(in.next().getRestoring().getPart());
    }
  }

  private void begin(RestoreBegin begin, long newRun) {
    Namespace names = catalogue.names;
    long lastJob = requireNonNull(jobs).lastJob();
    boolean noJobs = lastJob <= reservedJobs;
    boolean empty =
        names.get(Paths.ROOT).children().isEmpty()
            && names.trash.items().isEmpty()
            && names.snapshots.isEmpty()
            && catalogue.puts.footprint() == 0
            && noJobs;
    // Once others have used the cluster, their leases and jobs follow those of the backup that
    // began.
    boolean resumes =
        run != 0
            && begin.getLastLease() <= catalogue.leases.lastRestoring()
            && (noJobs || begin.getLastJob() <= reservedJobs);
    if (!resumes && !empty) {
      throw new Refused(
          EXISTS,
          "a restore needs a new, empty cluster, and this one has files, trash, snapshots, puts or"
              + " jobs, or has been recovered"
              + (run == 0
                  ? ""
                  : ". Only the restore point that was begun here can still be finished;"
                      + " --restore-point names it"));
    } else if (newRun == 0 || begin.getLastLease() >= ObjectIds.LAST_LEASE) {
      throw new Refused(INVALID, "that is no restore's beginning");
    }
    run = newRun;
    reservedJobs = Math.max(Math.min(reservedJobs, lastJob), begin.getLastJob());
    parts.clear();
    catalogue.leases.beginRestore(begin.getLastLease());
    requireNonNull(jobs).goOnFrom(begin.getLastJob());
  }

  private void add(List<StoredObject> objects) {
    for (StoredObject stored : objects) {
      long id = stored.getObject().getId();
      if (!catalogue.leases.isRestoring(id)
          || stored.getObject().getSize() < 0
          || (catalogue.holdings.isCommitted(id) && !catalogue.leases.isSettled(id))) {
        throw new Refused(
            INVALID, "object " + ObjectIds.name(id) + " can't be one of this restore");
      }
    }
    for (StoredObject stored : objects) {
      long id = stored.getObject().getId();
      if (!catalogue.objects.contains(id)) {
        catalogue.holdings.add(
            stored.getObject(), ObjectPurpose.UNCOMMITTED, stored.getCopiesList());
      } else {
        stored
            .getCopiesList()
            .forEach(
                copy ->
                    catalogue.holdings.apply(
                        CopiesChanged.newBuilder().setHolder(copy).addGained(id).build()));
      }
    }
  }

  private void finish(boolean mayLack, Identity admin) {
    var in = new Snapshot.Reader(parts);
    var groups = new UserGroups();
    var quotas = new Quotas();
    List<ByteString> reports = new ArrayList<>();
    Inode top;
    Map<SnapshotFact, Inode> snapshots;
    try {
      top = Inode.load(in);
      groups.load(in);
      quotas.load(in);
      snapshots = FolderSnapshots.read(in);
      while (in.at(StoreFact.KindCase.ENDED_JOB)) {
        reports.add(in.next().getEndedJob());
      }
    } catch (RuntimeException unreadable) {
      // These bytes are a client's, and every seat would stop at the same one.
      throw new Refused(INVALID, "the backup's catalogue can't be read");
    }
    List<Inode> files = IntStream.range(0, in.count()).mapToObj(in::file).toList();
    top.children().keySet().forEach(name -> catalogue.names.checkVacant(Paths.ROOT + name, admin));
    files.forEach(file -> file.packed().forEachObject(id -> requireArrived(id, mayLack)));
    requireNonNull(jobs).enter(reports);

    ObjectTable table = catalogue.objects;
    var salvaged = new SalvagedTwins(catalogue);
    long[] arrived =
        IntStream.range(0, table.rows())
            .mapToLong(table::idAt)
            .filter(id -> hasArrived(id) && table.holds(id) % ObjectTable.PIN > salvaged.holds(id))
            .toArray();
    files.stream()
        .collect(
            Collectors.groupingBy(
                file -> new Origin(file.birth, file.createdMillis),
                LinkedHashMap::new,
                Collectors.toList()))
        .values()
        .forEach(commit -> commit(commit, in.outputs.containsAll(commit)));
    salvaged.pairWith(files);
    Arrays.stream(arrived).forEach(catalogue.holdings::release);
    catalogue.names.attachAll(top);
    quotas.all().forEach(catalogue.names.quotas::set);
    groups.all().forEach(catalogue.names.groups::bringBack);
    catalogue.names.snapshots.enter(snapshots);
    catalogue.leases.endRestore();
    parts.clear();
    run = 0;
    reservedJobs = 0;
  }

  /** One that is committed counts only if a recovery has brought it back. */
  private boolean hasArrived(long id) {
    return catalogue.leases.isRestoring(id)
        && catalogue.objects.contains(id)
        && (!catalogue.holdings.isCommitted(id) || catalogue.leases.isSettled(id));
  }

  private void requireArrived(long id, boolean mayLack) {
    if (!hasArrived(id) || (catalogue.objects.copies(id) < Replication.COPIES && !mayLack)) {
      throw new Refused(
          UNAVAILABLE,
          "object " + ObjectIds.name(id) + " lost a copy during the restore; run it again");
    }
  }

  private void commit(List<Inode> files, boolean output) {
    var objects = new LongArrayList();
    for (Inode file : files) {
      file.preparation = 0;
      file.packed().forEachObject(objects::add);
    }
    objects.forEach(catalogue.holdings::hold);
    catalogue.holdings.protect(objects, output ? ObjectPurpose.OUTPUT : ObjectPurpose.PUT);
    catalogue.holdings.eras.countCommit(files.stream());
  }
}
