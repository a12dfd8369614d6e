package org.deskfarm.core.store.leader;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.LongConsumer;
import org.deskfarm.core.roster.Session;
import org.deskfarm.core.roster.SessionManager;
import org.deskfarm.core.store.placement.Demands;
import org.deskfarm.core.store.placement.Depots;
import org.deskfarm.core.store.placement.Locator;
import org.deskfarm.core.store.placement.Member;
import org.deskfarm.core.store.placement.Members;
import org.deskfarm.core.store.placement.Placer;
import org.deskfarm.core.store.placement.Recorder;
import org.deskfarm.core.store.repair.ParityPlanner;
import org.deskfarm.core.store.repair.Reconciler;
import org.deskfarm.core.store.repair.Repairer;
import org.deskfarm.core.store.state.Catalogue;
import org.deskfarm.core.store.state.CommitDraft;
import org.deskfarm.core.store.state.ObjectLifecycle;
import org.deskfarm.core.store.state.ObjectPurpose;
import org.deskfarm.core.store.state.PeerRecord;
import org.deskfarm.core.store.tags.Tagger;
import org.deskfarm.core.store.tags.UnnamedRepairer;
import org.deskfarm.format.wire.Copy;
import org.deskfarm.format.wire.Departure;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.Report;
import org.deskfarm.format.wire.StoreEvent;
import org.deskfarm.format.wire.StoreRecord;

/** The leader's dealings with the peers as holders: admits them, hears their events, frees disk. */
final class ReplicaReports implements SessionManager.Listener, ObjectLifecycle.Watcher {
  private record Discarded(long id, List<PeerRecord> holders, ObjectPurpose kind, long at) {}

  private static final long BARRED_MILLIS = 100;
  private static final long SHARED_ENTRY_MILLIS = 60;
  private static final int DELETES_PER_TICK = 20_000;

  private final Catalogue catalogue;
  private final SessionManager sessionManager;
  final Recorder recorder;
  private final Members members;
  private final Depots depots;
  private final Runnable moreCopiesCount;
  private final Map<Member, Reconciler> reconcilers = new HashMap<>();
  private final SequencedSet<Reconciler> unlogged = new LinkedHashSet<>();
  private final Deque<Discarded> discarded = new ArrayDeque<>();
  final List<LongConsumer> copyWatchers = new ArrayList<>();
  final Repairer repairer;
  final ParityPlanner planner;
  final Tagger tagger;
  final UnnamedRepairer unnamedRepairer;

  ReplicaReports(
      Catalogue catalogue,
      SessionManager sessionManager,
      Recorder recorder,
      Members members,
      Locator locator,
      Placer placer,
      Demands demands,
      Runnable moreCopiesCount) {
    this.catalogue = catalogue;
    this.sessionManager = sessionManager;
    this.recorder = recorder;
    planner = new ParityPlanner(catalogue, recorder);
    this.members = members;
    depots = placer.depots;
    this.moreCopiesCount = moreCopiesCount;
    tagger = new Tagger(catalogue, sessionManager, members, recorder, placer, this::copy);
    repairer =
        new Repairer(
            recorder, catalogue, members, locator, placer, demands, tagger.relay, this::reconciler);
    unnamedRepairer =
        new UnnamedRepairer(
            recorder.loop(), catalogue, members, placer, tagger.reader, tagger.relay, repairer);
  }

  @Override
  public void joined(Session session) {
    tagger.beginEra();
    admitIfKnown(session);
    logIfChanged(session.name());
  }

  @Override
  public void reported(Session session, Report report) {
    Member member = members.named(session.name());
    if (member == null) {
      // Whatever happens before it is admitted shows in its digest.
      return;
    }
    member.reportsSinceEviction++;
    Reconciler reconciler = reconciler(member);
    for (StoreEvent event : report.getStoreList()) {
      switch (event.getKindCase()) {
        case INVENTORY -> reconciler.inventory(event.getInventory());
        case ACQUIRED -> acquired(member, event.getAcquired());
        case ACQUIRE_FAILED -> {
          repairer.underway.failed(member, event.getAcquireFailed());
          unnamedRepairer.failed(member, event.getAcquireFailed());
        }
        case DAMAGED -> reconciler.damaged(event.getDamaged(), event.getFailedSeal());
        case SOUND -> {
          if (event.hasSignature()) {
            repairer.parityAudit.heard(event.getSound(), event.getSignature());
          }
          repairer.verifier.answered(member, event.getSound(), true, event.getDigest());
          unnamedRepairer.foundSound(member, event.getSound(), event.getSize());
        }
        case UNSOUND -> {
          repairer.verifier.answered(member, event.getUnsound(), false, 0);
          unnamedRepairer.failed(member, event.getUnsound());
        }
        case SET_ASIDE -> repairer.trimmer.considerSetAside(member, event.getSetAside());
        case TAGS -> tagger.heard(member, event.getTags());
        case FAILED_PEER, KIND_NOT_SET -> {}
      }
    }
    reconciler.check();
  }

  @Override
  public void left(Session session) {
    Member member = members.named(session.name());
    if (member != null) {
      reconciler(member).logAcquired();
      members.remove(member);
      reconcilers.remove(member);
      repairer.left(member.peer);
      tagger.left(member);
      if (session.departure() != Departure.NOT_KNOWN) {
        repairer.renewAtOnce();
      }
    }
  }

  @Override
  public void changed(long object) {
    repairer.monitor.suspect(object);
    planner.planSoon();
    tagger.sweep.copiesChanged(object);
    copyWatchers.forEach(watcher -> watcher.accept(object));
  }

  @Override
  public void discarded(long object, List<PeerRecord> holders) {
    repairer.discarded(object);
    discarded.add(
        new Discarded(object, holders, catalogue.objects.kind(object), recorder.loop().now()));
  }

  @Override
  public void published(CommitDraft commit, long preparation) {
    tagger.confirmations.published(commit, preparation);
  }

  /**
   * Frees garbage on the peers that are here. Reconciling finds all that this misses. A job's runs
   * wait a moment for the tags that its client waits for, which would queue behind their removal.
   */
  void deleteDiscarded() {
    if (discarded.isEmpty() || tagger.confirmations.holdsAnswersSince(discarded.element().at)) {
      return;
    }
    var deletes = new LinkedHashMap<Member, LongList>();
    var uncommitted = new LinkedHashMap<Member, LongList>();
    var purged = new LongArrayList();
    for (int i = 0; i < DELETES_PER_TICK && !discarded.isEmpty(); i++) {
      Discarded object = discarded.remove();
      if (catalogue.leases.excludes(object.id) && !catalogue.objects.contains(object.id)) {
        if (object.kind == ObjectPurpose.PUT || object.kind == ObjectPurpose.OUTPUT) {
          purged.add(object.id);
        }
        for (Member holder : members.reconciled(object.holders)) {
          (object.kind == ObjectPurpose.UNCOMMITTED ? uncommitted : deletes)
              .computeIfAbsent(holder, _ -> new LongArrayList())
              .add(object.id);
        }
      }
    }
    deletes.forEach((holder, objects) -> reconciler(holder).delete(objects));
    uncommitted.forEach((holder, objects) -> reconciler(holder).deleteUnlessDoubted(objects));
    if (!purged.isEmpty()) {
      // The catalogue doesn't list damaged copies, but most of their bytes can still be read.
      members.everyReconciled().stream()
          .filter(member -> member.session.disk().getSetAside() > 0)
          .forEach(member -> reconciler(member).deleteSetAside(purged));
    }
  }

  /** Makes the log say what the present peer of this name says of itself. */
  void logIfChanged(String name) {
    Session session = sessionManager.session(name);
    PeerRecord peer = catalogue.peers.named(name);
    if (session == null || (peer != null && peer.present() && peer.info.equals(session.info()))) {
      return;
    }
    if (sessionManager.isBarred(name)) {
      // Its return would undo its dismissal. If that is refused, its session goes on.
      recorder.loop().after(BARRED_MILLIS, () -> logIfChanged(name));
      return;
    }
    if (peer != null && peer.info.getDraining() != session.info().getDraining()) {
      // It was screened before its drain was applied.
      recorder.loop().execute(() -> screenAgain(session));
      return;
    }
    recorder.append(
        StoreRecord.newBuilder().setJoined(session.info()),
        () -> {
          Session current = sessionManager.session(name);
          if (current != null && catalogue.peers.named(name) != null) {
            admitIfKnown(current);
            logIfChanged(name);
          }
        });
  }

  private void copy(long object, List<PeerRecord> toOneOf) {
    repairer.orderAtOnce(object, member -> toOneOf.contains(member.peer));
  }

  private void screenAgain(Session session) {
    if (session.equals(sessionManager.session(session.name()))) {
      sessionManager.evict(session, "an administrator drained or revoked it");
    }
  }

  private void admitIfKnown(Session session) {
    PeerRecord peer =
        catalogue.peers.holding(
            Copy.newBuilder().setPeer(session.name()).setDisk(session.info().getDisk()).build());
    if (peer != null && members.named(session.name()) == null) {
      var member = new Member(session, peer);
      var reconciler =
          new Reconciler(member, catalogue, recorder, tagger.reader, () -> agreed(member));
      depots.admit(member, catalogue.peers);
      members.add(member);
      reconcilers.put(member, reconciler);
      if (session.diskTrusted()) {
        reconciler.assumeAgreed();
      }
      reconciler.check();
    }
  }

  private void agreed(Member member) {
    if (!member.reconciled && reconcilers.containsKey(member)) {
      members.markReconciled(member);
      sessionManager.reconciled(member.name());
      repairer.monitor.suspect(member.peer);
      moreCopiesCount.run();
    }
  }

  private void acquired(Member member, ObjectRef object) {
    unnamedRepairer.acquired(member, object.getId());
    long repairBytes = repairer.underway.isRepair(object.getId()) ? object.getSize() : 0;
    reconciler(member)
        .acquired(
            object.getId(),
            repairBytes,
            () -> {
              repairer.underway.acquired(member, object.getId());
              if (member.acquiring == 0 && member.renewingBytes == 0 && sessionManager.settled()) {
                repairer.passEarly();
              }
            });
    long wait = (long) (SHARED_ENTRY_MILLIS * repairer.monitor.severityOfChurn());
    if (wait == 0) {
      reconciler(member).logAcquired();
    } else if (unlogged.add(reconciler(member)) && unlogged.size() == 1) {
      // A storm brings a thousand copies a second, and each entry costs every seat a sync.
      recorder.loop().after(wait, this::logAcquired);
    }
  }

  private void logAcquired() {
    while (!unlogged.isEmpty()) {
      unlogged.removeFirst().logAcquired();
    }
  }

  private Reconciler reconciler(Member member) {
    return requireNonNull(reconcilers.get(member));
  }
}
