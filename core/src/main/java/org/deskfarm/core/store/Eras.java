package org.deskfarm.core.store;

import java.util.ArrayList;
import java.util.List;
import org.deskfarm.format.wire.Era;
import org.deskfarm.format.wire.ErasFact;
import org.deskfarm.format.wire.StoreFact;

/**
 * Tells this history's tags from those of a lost one, through any number of restores and
 * recoveries. Each leader begins an era with a random mark, and a tag says in which era it was
 * made, and after how many commits.
 */
final class Eras {
  /** Years' worth. A tag from before them all passes for a lost history's, and so is kept. */
  private static final int MOST = 20_000;

  /** Each with the count at its start. */
  private final List<Era> begun = new ArrayList<>();

  private long commits;
  private long edition;

  void begin(long mark) {
    begun.add(Era.newBuilder().setMark(mark).setCommits(commits).build());
    if (begun.size() > MOST) {
      begun.removeFirst();
    }
  }

  void countCommit() {
    commits += begun.isEmpty() ? 0 : 1;
  }

  /**
   * Goes into every tag's digest. A lost history may have sealed tags for this one's files too, and
   * they would keep those files from being purged, so a new edition has them all sealed again.
   */
  long edition() {
    return edition;
  }

  void newEdition(long chance) {
    edition = begun.isEmpty() ? 0 : chance;
  }

  Era now() {
    long mark = begun.isEmpty() ? 0 : begun.getLast().getMark();
    return Era.newBuilder().setMark(mark).setCommits(commits).build();
  }

  /** Whether a tag of then may be for a commit that this history lacks. */
  boolean isForeign(Era then) {
    if (then.getMark() == 0) {
      return false;
    }
    long end = commits;
    for (Era era : begun.reversed()) {
      if (era.getMark() == then.getMark()) {
        return then.getCommits() > end;
      }
      end = era.getCommits();
    }
    return true;
  }

  void save(Snapshot.Writer out) {
    if (!begun.isEmpty()) {
      var fact = ErasFact.newBuilder().addAllBegun(begun).setCommits(commits).setEdition(edition);
      out.add(StoreFact.newBuilder().setEras(fact));
    }
  }

  void load(Snapshot.Reader in) {
    if (in.at(StoreFact.KindCase.ERAS)) {
      ErasFact fact = in.next().getEras();
      begun.addAll(fact.getBegunList());
      commits = fact.getCommits();
      edition = fact.getEdition();
    }
  }
}
