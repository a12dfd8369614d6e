package org.deskfarm.core.store.tags;

import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.deskfarm.core.roster.SessionManager;
import org.deskfarm.core.store.placement.Member;
import org.deskfarm.core.store.placement.Members;
import org.deskfarm.core.store.placement.Recorder;
import org.deskfarm.core.store.repair.TagReader;
import org.deskfarm.core.store.state.Catalogue;
import org.deskfarm.format.wire.StoreRecord;
import org.deskfarm.format.wire.TagEvent;

/**
 * Has the holders of a file's chunks keep tags, from which it can be put together again when every
 * copy of the catalogue is lost. {@link Confirmations} sends a commit's tags at once, and {@link
 * TagSweep} sees to all others.
 */
public final class Tagger {
  private final SessionManager sessionManager;
  private final Recorder recorder;
  private final TagCourier courier;
  public final TagSweep sweep;
  public final TagReader reader;
  public final UnnamedObjects unnamed;
  public final Shortfalls shortfalls;
  public final Confirmations confirmations;
  private boolean eraBegun;

  public Tagger(
      Catalogue catalogue,
      SessionManager sessionManager,
      Members members,
      Recorder recorder,
      LongConsumer repair) {
    this.sessionManager = sessionManager;
    this.recorder = recorder;
    courier = new TagCourier(catalogue, recorder);
    reader = new TagReader(catalogue, recorder);
    sweep = new TagSweep(catalogue, members, recorder, courier, reader);
    unnamed = new UnnamedObjects(catalogue, sessionManager, members, reader);
    shortfalls = new Shortfalls(catalogue.objects, members, courier, repair);
    confirmations = new Confirmations(catalogue, recorder, courier, shortfalls);
  }

  /** As {@code ObjectLocations.readyToCommit}. */
  public boolean readyToCommit(long job, LongStream output) {
    beginEra();
    shortfalls.await(job, eraBegun ? output : LongStream.empty());
    return shortfalls.of(job).isEmpty();
  }

  /** To be called when a peer joins, and before this leader commits anything. */
  public void beginEra() {
    if (!eraBegun && !sessionManager.present().isEmpty() && anyoneKeepsTags()) {
      eraBegun = true;
      recorder.append(
          StoreRecord.newBuilder().setEra(recorder.loop().random().nextLong()), () -> {});
    }
  }

  public void heard(Member member, TagEvent event) {
    switch (event.getKindCase()) {
      case KEPT -> {
        courier.kept(member, event.getKept(), event.getFailed());
        confirmations.advanceSoon();
      }
      case LIST -> sweep.listed(member, event.getList());
      case PAGE -> reader.heard(member, event.getPage());
      case KIND_NOT_SET -> {}
    }
  }

  public void left(Member member) {
    courier.left(member);
    sweep.left(member);
    confirmations.advanceSoon();
  }

  public void tick() {
    courier.stopWaitingForStuck();
    reader.tick();
    beginEra();
    confirmations.tick();
    if (sessionManager.settled()) {
      sweep.tick();
    }
  }

  private boolean anyoneKeepsTags() {
    return (sessionManager.present().isEmpty()
        || sessionManager.present().stream().anyMatch(peer -> peer.disk().hasTagsDigest()));
  }
}
