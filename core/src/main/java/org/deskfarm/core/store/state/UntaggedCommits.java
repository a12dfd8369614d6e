package org.deskfarm.core.store.state;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.deskfarm.format.wire.StoreFact;
import org.deskfarm.format.wire.UntaggedCommit;
import org.jspecify.annotations.Nullable;

/**
 * The puts and outputs that have their names, but of which no client may be told yet, since three
 * holders of each object are not known to have its tag. Every leader carries on with them.
 */
public final class UntaggedCommits {
  private final NavigableMap<Long, UntaggedCommit> byNumber = new TreeMap<>();
  private final Map<Long, Long> numbersByJob = new HashMap<>();

  /** A commit that has no number gets no tags yet. {@code job} is 0 for a put. */
  void add(long number, long job, String path, Inode node) {
    if (number != 0) {
      var commit = UntaggedCommit.newBuilder().setNumber(number).setJob(job).setPath(path);
      add(commit.setFiles(node.files().count()).build());
    }
  }

  void remove(long number) {
    UntaggedCommit commit = byNumber.remove(number);
    if (commit != null) {
      numbersByJob.remove(commit.getJob());
    }
  }

  void lose(long number) {
    byNumber.computeIfPresent(number, (_, commit) -> commit.toBuilder().setLost(true).build());
  }

  public Collection<UntaggedCommit> all() {
    return byNumber.values();
  }

  public @Nullable UntaggedCommit numbered(long number) {
    return byNumber.get(number);
  }

  public @Nullable UntaggedCommit ofJob(long job) {
    return numbered(numbersByJob.getOrDefault(job, 0L));
  }

  void save(Snapshot.Writer out) {
    all().forEach(commit -> out.add(StoreFact.newBuilder().setUntagged(commit)));
  }

  void load(Snapshot.Reader in) {
    while (in.at(StoreFact.KindCase.UNTAGGED)) {
      add(in.next().getUntagged());
    }
  }

  private void add(UntaggedCommit commit) {
    byNumber.put(commit.getNumber(), commit);
    if (commit.getJob() != 0) {
      numbersByJob.put(commit.getJob(), commit.getNumber());
    }
  }
}
