package org.deskfarm.core.store.repair;

import static org.deskfarm.format.Replication.COPIES;

import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.store.placement.Member;
import org.deskfarm.core.store.state.Catalogue;
import org.deskfarm.core.store.state.PeerRecord;

/**
 * Gives up a copy, once other holders have read theirs through and found them sound, and have its
 * tag.
 */
public final class Trimmer {
  private final Loop loop;
  private final Catalogue catalogue;
  private final TagRelay relay;
  private final ReplicaVerifier verifier;
  private final Function<Member, Reconciler> reconcilers;

  Trimmer(
      Loop loop,
      Catalogue catalogue,
      TagRelay relay,
      ReplicaVerifier verifier,
      Function<Member, Reconciler> reconcilers) {
    this.loop = loop;
    this.catalogue = catalogue;
    this.relay = relay;
    this.verifier = verifier;
    this.reconcilers = reconcilers;
  }

  /** Whether the leader and these keepers' disks have time for a trim that can wait. */
  boolean hasTime(List<PeerRecord> keepers) {
    return verifier.haveTime(verifier.among(keepers, COPIES));
  }

  /**
   * Three keepers read, or all that are present. {@code done} runs once the copy is trimmed, or is
   * not to be.
   */
  void trim(Member holder, long id, List<PeerRecord> keepers, Runnable done) {
    trim(holder, id, keepers, verifier.among(keepers, COPIES), done);
  }

  /** The same for a copy that another has just been made to stand in for. Only that one is read. */
  void replace(Member holder, long id, List<PeerRecord> keepers, Member standIn, Runnable done) {
    trim(holder, id, keepers, List.of(standIn), done);
  }

  private void trim(
      Member holder, long id, List<PeerRecord> keepers, List<Member> readers, Runnable done) {
    int tagged = verifier.among(keepers, COPIES).size();
    Consumer<LongSet> relayed =
        untagged -> {
          if (!untagged.isEmpty()) {
            loop.after(TagReader.STUCK_MILLIS, done);
          } else if (holder.reconciled && reconcilers.apply(holder).canTrim()) {
            reconcilers.apply(holder).trim(id, keepers, done);
          } else {
            done.run();
          }
        };
    verifier.read(
        id,
        readers,
        sound -> {
          if (!sound) {
            done.run();
          } else if (catalogue.objects.contains(id) && catalogue.objects.kind(id).isTagged()) {
            relay.toHolders(LongList.of(id), List.of(holder), tagged, relayed);
          } else {
            relayed.accept(LongSet.of());
          }
        });
  }

  /** A copy that failed its check may yet be the only one that can be read, so it goes last. */
  public void considerSetAside(Member holder, long id) {
    Reconciler reconciler = reconcilers.apply(holder);
    if (!catalogue.objects.contains(id) && catalogue.leases.excludes(id)) {
      reconciler.deleteSetAsideUnlessDoubted(id);
    } else if (catalogue.objects.contains(id)) {
      int needed = catalogue.holdings.fewestCopies(id);
      List<Member> readers = verifier.among(catalogue.objects.holders(id), needed);
      if (readers.size() == needed && verifier.haveTime(readers)) {
        verifier.read(
            id,
            readers,
            sound -> {
              if (sound && holder.reconciled) {
                reconciler.deleteSetAside(LongList.of(id));
              }
            });
      }
    }
  }
}
