package org.deskfarm.core.store.tags;

import org.deskfarm.core.roster.SessionManager;
import org.deskfarm.core.store.placement.Member;
import org.deskfarm.core.store.placement.Members;
import org.deskfarm.core.store.placement.Placer;
import org.deskfarm.core.store.placement.Recorder;
import org.deskfarm.core.store.placement.TagHolders;
import org.deskfarm.core.store.repair.TagCourier;
import org.deskfarm.core.store.repair.TagReader;
import org.deskfarm.core.store.repair.TagRelay;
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
  public final TagRelay relay;
  public final Confirmations confirmations;
  private boolean eraBegun;

  public Tagger(
      Catalogue catalogue,
      SessionManager sessionManager,
      Members members,
      Recorder recorder,
      Placer placer,
      TagHolders.CopyOrderer copy) {
    this.sessionManager = sessionManager;
    this.recorder = recorder;
    courier = new TagCourier(recorder.loop());
    reader = new TagReader(catalogue, recorder);
    var holders = new TagHolders(catalogue, members, placer, copy);
    relay = new TagRelay(holders, reader, courier);
    unnamed = new UnnamedObjects(catalogue, sessionManager, members, reader, courier);
    confirmations =
        new Confirmations(catalogue, members, recorder, holders, courier, () -> eraBegun);
    sweep =
        new TagSweep(
            catalogue,
            members,
            recorder,
            courier,
            reader,
            holders,
            relay,
            confirmations::awaitsObjectless);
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
      case LIST -> {
        sweep.listed(member, event.getList());
        reader.heard(member, event.getList());
      }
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
