package org.deskfarm.core.store.state;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.deskfarm.format.wire.Era;
import org.deskfarm.format.wire.ErasFact;
import org.deskfarm.format.wire.StoreFact;

/**
 * Tells this history's tags from those of a lost one, through any number of restores and
 * recoveries. Each leader begins an era with a random mark, and a tag says in which era its file
 * was committed, and by which commit. When the tag was made doesn't matter.
 */
public final class Eras {
  /** Years' worth. A tag from before them all passes for a lost history's, and so is kept. */
  private static final int MOST = 20_000;

  /** Each with the count at its start. */
  private final List<Era> begun = new ArrayList<>();

  private long commits;
  private long edition;

  public static Eras of(ErasFact fact) {
    var eras = new Eras();
    eras.load(fact);
    return eras;
  }

  void begin(long mark) {
    begun.add(Era.newBuilder().setMark(mark).setCommits(commits).build());
    if (begun.size() > MOST) {
      begun.removeFirst();
    }
  }

  public boolean anyBegun() {
    return !begun.isEmpty();
  }

  /** Numbers a commit of these files, unless no era has begun. */
  void countCommit(Stream<Inode> files) {
    long number = count();
    files.forEach(file -> file.birth = number);
  }

  /** A preparation counts too, so that its tags can be told from a lost history's. */
  long count() {
    return begun.isEmpty() ? 0 : ++commits;
  }

  /**
   * Goes into every tag's digest. A lost history may have committed the same objects, and its tags
   * would keep them from being purged, so a new edition has them all sealed again.
   */
  public long edition() {
    return edition;
  }

  void newEdition(long chance) {
    edition = begun.isEmpty() ? 0 : chance;
  }

  public Era now() {
    long mark = begun.isEmpty() ? 0 : begun.getLast().getMark();
    return Era.newBuilder().setMark(mark).setCommits(commits).build();
  }

  /** The moment after that commit. One from before all eras counts as of the first one's start. */
  public Era after(long commit) {
    if (begun.isEmpty() || commit <= begun.getFirst().getCommits()) {
      return begun.isEmpty() ? Era.getDefaultInstance() : begun.getFirst();
    }
    int earlier = 0;
    int later = begun.size();
    while (later - earlier > 1) {
      int middle = (earlier + later) / 2;
      if (begun.get(middle).getCommits() < commit) {
        earlier = middle;
      } else {
        later = middle;
      }
    }
    return begun.get(earlier).toBuilder().setCommits(commit).build();
  }

  /** Whether a tag of then may be for a commit that this history lacks. */
  public boolean isForeign(Era then) {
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

  ErasFact toFact() {
    return ErasFact.newBuilder().addAllBegun(begun).setCommits(commits).setEdition(edition).build();
  }

  void save(Snapshot.Writer out) {
    if (!begun.isEmpty()) {
      out.add(StoreFact.newBuilder().setEras(toFact()));
    }
  }

  void load(Snapshot.Reader in) {
    if (in.at(StoreFact.KindCase.ERAS)) {
      load(in.next().getEras());
    }
  }

  private void load(ErasFact fact) {
    begun.addAll(fact.getBegunList());
    commits = fact.getCommits();
    edition = fact.getEdition();
  }
}
