package org.deskfarm.core.store.repair;

import it.unimi.dsi.fastutil.ints.Int2LongAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2LongSortedMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.time.Duration;
import java.util.Arrays;
import org.deskfarm.core.store.placement.Recorder;
import org.deskfarm.core.store.state.ParityGroup;
import org.deskfarm.core.transfer.ReedSolomon;
import org.deskfarm.format.parity.Signature;
import org.deskfarm.format.wire.StoreRecord;

/**
 * Finds parity that is not the sum of its group's chunks, from the {@link Signature}s that holders
 * give as {@link CopyAudit} has them read. No key is needed for that, and no block moves.
 */
public final class ParityAudit {
  /** It may be the chunks that are wrong, so their seals get this long before the parity goes. */
  private static final long SEAL_CHECK_MILLIS = Duration.ofMinutes(2).toMillis();

  private static final class Audited {
    final ParityGroup group;
    final Int2LongSortedMap signatures = new Int2LongAVLTreeMap();
    int unread;

    Audited(ParityGroup group) {
      this.group = group;
      unread = group.blocks();
    }

    /** Any of the group's width of blocks give the others, so absent ones hold nothing up. */
    boolean addsUp() {
      int[] blocks = signatures.keySet().toIntArray();
      int[] sources = Arrays.copyOf(blocks, group.width());
      long[] terms = Arrays.copyOf(signatures.values().toLongArray(), group.width());
      return Arrays.stream(blocks)
          .skip(group.width())
          .allMatch(
              block ->
                  signatures.get(block)
                      == Signature.ofSum(ReedSolomon.coefficients(sources, block), terms));
    }
  }

  private final Recorder recorder;
  private final SealChecks seals;
  private final Long2ObjectMap<Audited> byUnreadBlock = new Long2ObjectOpenHashMap<>();

  ParityAudit(Recorder recorder, SealChecks seals) {
    this.recorder = recorder;
    this.seals = seals;
  }

  /**
   * Returns false if an audit of its blocks is under way. Else each must come to {@link #ended}.
   */
  boolean begin(ParityGroup group) {
    if (group.all().anyMatch(byUnreadBlock::containsKey)) {
      return false;
    }
    var audited = new Audited(group);
    group.all().forEach(id -> byUnreadBlock.put(id, audited));
    return true;
  }

  public void heard(long id, long signature) {
    Audited audited = byUnreadBlock.get(id);
    if (audited != null) {
      audited.signatures.put(audited.group.block(id), signature);
    }
  }

  /** {@code agreed} is whether the object was read, and all its readers had the same bytes. */
  void ended(long id, boolean agreed) {
    Audited audited = byUnreadBlock.remove(id);
    if (audited == null) {
      return;
    }
    ParityGroup group = audited.group;
    if (!agreed) {
      audited.signatures.remove(group.block(id));
    }
    if (--audited.unread == 0 && !audited.addsUp()) {
      group.data().forEach(seals::orderOnceFound);
      var doubt = StoreRecord.newBuilder().setWrongParity(group.key());
      recorder.loop().after(SEAL_CHECK_MILLIS, () -> recorder.append(doubt, () -> {}));
    }
  }
}
