package org.deskfarm.core.store;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.deskfarm.core.roster.SessionManager;
import org.deskfarm.format.wire.StoreRecord;
import org.deskfarm.format.wire.TagEvent;

/**
 * Has the holders of a file's chunks keep tags, from which it can be put together again when every
 * copy of the catalogue is lost. A commit's tags go at once; {@link TagSweep} sees to all others.
 */
final class Tagger {
  private static final int CHUNKS_PER_STEP = 2_000;

  /** A put by its lease, or an output by its job. */
  record Commit(int lease, long job) {}

  private record Errand(TagCourier.Round round, List<Runnable> waiters) {}

  private final Catalogue catalogue;
  private final SessionManager sessionManager;
  private final Members members;
  private final Recorder recorder;
  private final TagCourier courier;
  final TagSweep sweep;
  final TagReader reader;
  final UnnamedObjects unnamed;
  private final Map<Commit, Errand> errands = new LinkedHashMap<>();

  /** A job's commit is told of again and again. */
  private final Set<Commit> taggedOutputs = new HashSet<>();

  private boolean eraBegun;
  private boolean advanceDue;
  private boolean closed;

  Tagger(Catalogue catalogue, SessionManager sessionManager, Members members, Recorder recorder) {
    this.catalogue = catalogue;
    this.sessionManager = sessionManager;
    this.members = members;
    this.recorder = recorder;
    courier = new TagCourier(catalogue, recorder);
    reader = new TagReader(catalogue, recorder);
    sweep = new TagSweep(catalogue, members, recorder, courier, reader);
    unnamed = new UnnamedObjects(catalogue, members, reader);
  }

  /** Runs the action once each present holder of what was committed there has synced its tags. */
  void whenTagged(Commit commit, String path, Runnable action) {
    Errand errand = errands.get(commit);
    Inode node = catalogue.names.find(path);
    if (errand == null && node != null && !taggedOutputs.contains(commit) && anyoneKeepsTags()) {
      errand = new Errand(courier.new Round(TagWalk.of(catalogue, path)), new ArrayList<>());
      errands.put(commit, errand);
      advanceSoon();
    }
    if (errand == null) {
      action.run();
    } else {
      errand.waiters.add(action);
    }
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
        courier.kept(member, event.getKept());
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
    if (!advanceDue && !errands.isEmpty()) {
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
    for (Commit commit : List.copyOf(errands.keySet())) {
      Errand errand = Objects.requireNonNull(errands.get(commit));
      if (errand.round.canStep()) {
        errand.round.step(CHUNKS_PER_STEP, made -> presentHolders(made.object()));
      }
      if (errand.round.done()) {
        errands.remove(commit);
        if (commit.job != 0) {
          taggedOutputs.add(commit);
        }
        errand.waiters.forEach(Runnable::run);
      } else if (errand.round.canStep()) {
        advanceSoon();
      }
    }
  }

  private boolean nobodyIsAwaited() {
    return catalogue.peers.all().stream()
        .allMatch(peer -> peer.away || peer.lost || members.here(peer));
  }

  private List<Member> presentHolders(long object) {
    if (!catalogue.objects.contains(object)) {
      return List.of();
    }
    return catalogue.objects.holders(object).stream()
        .map(peer -> members.named(peer.name()))
        .filter(Objects::nonNull)
        .toList();
  }
}
