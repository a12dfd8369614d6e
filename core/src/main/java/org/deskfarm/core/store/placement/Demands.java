package org.deskfarm.core.store.placement;

import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Iterator;
import java.util.List;
import org.deskfarm.core.store.state.Catalogue;
import org.deskfarm.core.store.state.ObjectPurpose;
import org.deskfarm.core.store.state.ObjectTable;
import org.deskfarm.core.store.state.ParityGroup;
import org.jspecify.annotations.Nullable;

/**
 * The leader's estimate of each object's {@link Demand}. It is derived from the catalogue, so a new
 * leader has the same one. A parity group is judged as a whole, and ids rise with time, so the
 * newest data is what lies above one id.
 */
public final class Demands {
  /** What is kept readable by day, in stored bytes for each peer (journal/mornings.md). */
  static final long OUTPUT_BYTES_PER_PEER = 600_000_000;

  public static final long PUT_BYTES_PER_PEER = 100_000_000;
  static final long READ_BYTES_PER_PEER = 100_000_000;

  private static final long SURVEY_MILLIS = 30_000;

  private static final int GROUPS_PER_TICK = 2_000;

  /** A request for more objects than a download makes is a check of the store, and not a read. */
  private static final int MOST_OBJECTS_OF_A_READ = 256;

  private static final int MOST_UNLOGGED_READS = 512;

  private final Catalogue catalogue;
  private final ObjectTable table;
  private final TrashedData trashed;
  private final LongSet read = new LongOpenHashSet();
  private final Long2IntMap liveCopies = new Long2IntOpenHashMap();
  private final LongSet unloggedReads = new LongLinkedOpenHashSet();

  private @Nullable NewestData survey;
  private long outputsFrom;
  private long putsFrom;
  private long resultBytes;
  private long surveyAt = Long.MIN_VALUE;

  public Demands(Catalogue catalogue) {
    this.catalogue = catalogue;
    table = catalogue.objects;
    trashed = new TrashedData(catalogue);
  }

  public Demand of(long id) {
    ObjectPurpose kind = table.kind(id);
    if (kind == ObjectPurpose.UNCOMMITTED && liveCopies.containsKey(id)) {
      return Demand.PART;
    }
    return kind == ObjectPurpose.MAP_OUTPUT
            || liveCopies.containsKey(id)
            || (table.pinned(id) && kind != ObjectPurpose.CODE)
        ? Demand.RUNNING_JOB
        : apartFromJobs(id);
  }

  public Demand apartFromJobs(long id) {
    ParityGroup group = table.group(id);
    long unit = group == null ? id : group.key();
    if (trashed.contains(unit)) {
      return Demand.TRASH;
    }
    ObjectPurpose kind = table.kind(group == null ? id : group.id(0));
    if (kind == ObjectPurpose.CODE
        || (kind == ObjectPurpose.OUTPUT && unit >= outputsFrom)
        || read.contains(unit)) {
      return Demand.RESULT;
    }
    return kind == ObjectPurpose.PUT && unit >= putsFrom ? Demand.RECENT_PUT : Demand.STORED;
  }

  /** About how much has {@link Demand#RESULT}. */
  public long resultBytes() {
    return resultBytes;
  }

  /** A new output counts towards {@link #resultBytes} after the next survey, which is now due. */
  public void jobEnded() {
    surveyAt = Long.MIN_VALUE;
  }

  public void readByClient(List<Long> objects) {
    if (objects.size() > MOST_OBJECTS_OF_A_READ) {
      return;
    }
    for (long id : objects) {
      if (table.contains(id) && unloggedReads.size() < MOST_UNLOGGED_READS) {
        ParityGroup group = table.group(id);
        long unit = group == null ? id : group.key();
        unloggedReads.add(unit);
        read.add(unit);
      }
    }
  }

  public LongList takeUnloggedReads() {
    var reads = new LongArrayList(unloggedReads);
    unloggedReads.clear();
    return reads;
  }

  public void tick(long now) {
    trashed.tick();
    if (survey == null && now >= surveyAt) {
      surveyAt = now + SURVEY_MILLIS;
      survey = new NewestData();
    }
    if (survey != null && survey.advance()) {
      outputsFrom = survey.outputsFrom;
      putsFrom = survey.putsFrom;
      resultBytes = survey.outputBytes;
      survey = null;
      surveyReads();
    }
  }

  /** A walk through the groups, the newest first, that finds where each allowance runs out. */
  private final class NewestData {
    long outputsFrom;
    long putsFrom;
    long outputBytes;
    private long outputsLeft = OUTPUT_BYTES_PER_PEER * catalogue.peers.members();
    private long putsLeft = PUT_BYTES_PER_PEER * catalogue.peers.members();
    private long reached = Long.MAX_VALUE;

    /** Returns whether it is over. */
    boolean advance() {
      Iterator<ParityGroup> rest = catalogue.holdings.groups.olderThan(reached).iterator();
      for (int steps = 0; steps < GROUPS_PER_TICK && rest.hasNext(); steps++) {
        count(rest.next());
      }
      return !rest.hasNext() || Math.max(outputsLeft, putsLeft) <= 0;
    }

    private void count(ParityGroup group) {
      reached = group.key();
      boolean output = table.kind(group.id(0)) == ObjectPurpose.OUTPUT;
      if ((output ? outputsLeft : putsLeft) <= 0 || trashed.contains(group.key())) {
        return;
      }
      long bytes = group.length * group.width();
      if (output) {
        outputBytes += bytes;
        outputsLeft -= bytes;
        outputsFrom = outputsLeft > 0 ? 0 : group.key();
      } else {
        putsLeft -= bytes;
        putsFrom = putsLeft > 0 ? 0 : group.key();
      }
    }
  }

  private void surveyReads() {
    long left = READ_BYTES_PER_PEER * catalogue.peers.members();
    read.clear();
    read.addAll(unloggedReads);
    for (var units = catalogue.habits.latestReads(); units.hasNext() && left > 0; ) {
      long unit = units.nextLong();
      if (table.contains(unit)) {
        ParityGroup group = table.group(unit);
        long bytes = group == null ? table.size(unit) : group.length * group.width();
        left -= bytes;
        resultBytes += bytes;
        read.add(unit);
      }
    }
  }

  /**
   * A running job wants so many copies of an object that it wrote on peers that answer, or 0.
   * Returns whether that is news.
   */
  public boolean keepLive(long id, int copies) {
    return copies != (copies == 0 ? liveCopies.remove(id) : liveCopies.put(id, copies));
  }

  public int liveCopies(long id) {
    return liveCopies.get(id);
  }
}
