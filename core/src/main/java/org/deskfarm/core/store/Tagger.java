package org.deskfarm.core.store;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongConsumer;
import org.deskfarm.core.roster.SessionManager;
import org.deskfarm.format.wire.RequestId;
import org.deskfarm.format.wire.StoreRecord;
import org.deskfarm.format.wire.TagEvent;

/**
 * Has the holders of a file's chunks keep tags, from which it can be put together again when every
 * copy of the catalogue is lost. A commit's tags go at once; {@link TagSweep} sees to all others.
 */
final class Tagger {
  /** A job's status must be had even while its output's holders are off. A put waits for them. */
  private static final long OUTPUT_PATIENCE_MILLIS = 3_000;

  /** An output that is older is only being asked about, and is worth no repair. */
  private static final long NEW_OUTPUT_MILLIS = 60_000;

  private static final long ENCOURAGE_MILLIS = 2_000;

  /** A put by its lease, or an output by its job. */
  record Commit(int lease, long job) {}

  /** {@code patience} is how long it may go without progress. */
  private record Wait(Errand errand, long patience, Map<RequestId, Waiter> waiters) {}

  private final Catalogue catalogue;
  private final SessionManager sessionManager;
  private final Members members;
  private final Recorder recorder;
  private final LongConsumer repair;
  private final TagCourier courier;
  final TagSweep sweep;
  final TagReader reader;
  final UnnamedObjects unnamed;
  private final Map<Commit, Wait> waits = new LinkedHashMap<>();

  /** A job's commit is told of again and again. */
  private final Set<Commit> taggedOutputs = new HashSet<>();

  private long encouragedAt;
  private boolean eraBegun;
  private boolean advanceDue;
  private boolean closed;

  Tagger(
      Catalogue catalogue,
      SessionManager sessionManager,
      Members members,
      Recorder recorder,
      LongConsumer repair) {
    this.repair = repair;
    encouragedAt = recorder.loop().now();
    this.catalogue = catalogue;
    this.sessionManager = sessionManager;
    this.members = members;
    this.recorder = recorder;
    courier = new TagCourier(catalogue, recorder);
    reader = new TagReader(catalogue, recorder);
    sweep = new TagSweep(catalogue, members, recorder, courier, reader);
    unnamed = new UnnamedObjects(catalogue, members, reader);
  }

  /** Has the waiter answered once the {@link Errand} for what was committed there is over. */
  void whenTagged(Commit commit, String path, RequestId request, Waiter waiter) {
    Wait wait = waits.get(commit);
    Inode node = catalogue.names.find(path);
    if (wait == null && node != null && !taggedOutputs.contains(commit) && anyoneKeepsTags()) {
      var errand = new Errand(catalogue, members, recorder.loop(), courier, repair, path);
      boolean isNew = catalogue.clock.date - node.createdMillis < NEW_OUTPUT_MILLIS;
      long patience = commit.job == 0 ? Long.MAX_VALUE : isNew ? OUTPUT_PATIENCE_MILLIS : 0;
      wait = new Wait(errand, patience, new LinkedHashMap<>());
      waits.put(commit, wait);
      advanceSoon();
    }
    if (wait == null) {
      waiter.answer().run();
    } else {
      wait.waiters.put(request, waiter);
    }
  }

  /** Whether an answer waits for another present copy of this object. */
  boolean awaitsACopyOf(long object) {
    return !waits.isEmpty()
        && waits.values().stream().anyMatch(wait -> wait.errand.awaitsACopyOf(object));
  }

  /** To be called when a peer joins, and so before this leader can commit anything. */
  void beginEra() {
    if (!eraBegun && !sessionManager.present().isEmpty() && anyoneKeepsTags()) {
      eraBegun = true;
      recorder.append(
          StoreRecord.newBuilder().setEra(recorder.loop().random().nextLong()), () -> {});
    }
  }

  void heard(Member member, TagEvent event) {
    switch (event.getKindCase()) {
      case KEPT -> {
        courier.kept(member, event.getKept(), event.getFailed());
        advanceSoon();
      }
      case LIST -> sweep.listed(member, event.getList());
      case PAGE -> reader.heard(member, event.getPage());
      case KIND_NOT_SET -> {}
    }
  }

  void left(Member member) {
    courier.left(member);
    sweep.left(member);
    advanceSoon();
  }

  void tick() {
    courier.stopWaitingForStuck();
    reader.tick();
    beginEra();
    advanceSoon();
    encourage();
    if (catalogue.rules.atLeast(2) && sessionManager.settled()) {
      sweep.tick();
    }
  }

  void close() {
    closed = true;
  }

  private boolean anyoneKeepsTags() {
    return catalogue.rules.atLeast(2)
        && (sessionManager.present().isEmpty()
            || sessionManager.present().stream().anyMatch(peer -> peer.disk().hasTagsDigest()));
  }

  private void advanceSoon() {
    if (!advanceDue && !waits.isEmpty()) {
      advanceDue = true;
      recorder.loop().execute(this::advance);
    }
  }

  private void advance() {
    advanceDue = false;
    // Under a new leader, holders would seem to be absent that have yet to find it.
    if (closed || !(sessionManager.settled() || nobodyIsAwaited())) {
      return;
    }
    for (Commit commit : List.copyOf(waits.keySet())) {
      Wait wait = Objects.requireNonNull(waits.get(commit));
      Errand errand = wait.errand;
      if (errand.advance()) {
        advanceSoon();
      } else if (errand.done()
          || (errand.resting() && recorder.loop().now() - errand.progressAt() >= wait.patience)) {
        waits.remove(commit);
        if (commit.job != 0) {
          taggedOutputs.add(commit);
        }
        wait.waiters.values().forEach(waiter -> waiter.answer().run());
      }
    }
  }

  /** A large commit may take longer than a client waits for a coordinator that is silent. */
  private void encourage() {
    long now = recorder.loop().now();
    if (now - encouragedAt >= ENCOURAGE_MILLIS) {
      encouragedAt = now;
      waits.values().stream()
          .filter(wait -> now - wait.errand.progressAt() < TagCourier.STUCK_MILLIS)
          .flatMap(wait -> wait.waiters.values().stream())
          .forEach(waiter -> waiter.encourage().run());
    }
  }

  private boolean nobodyIsAwaited() {
    return catalogue.peers.all().stream()
        .allMatch(peer -> peer.away || peer.lost || members.here(peer));
  }
}
