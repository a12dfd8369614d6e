package org.deskfarm.core.transfer;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.HolderFailure;
import org.deskfarm.format.wire.Locate;
import org.deskfarm.format.wire.Location;
import org.deskfarm.format.wire.Locations;
import org.deskfarm.format.wire.Recipe;
import org.deskfarm.format.wire.Term;
import org.jspecify.annotations.Nullable;

/**
 * Decides one fetch: whom to read from, whom to fall over to, and what to rebuild. It goes in
 * rounds, the first from the locations in hand. In each, the caller carries out the {@link #reads},
 * then the {@link #rebuilds}, and then asks the leader the {@link #nextQuestion}.
 */
public final class ReadPlan {
  public static final int MOST_READS_AT_ONCE = 8;
  public static final int MOST_REBUILDS_AT_ONCE = 2;

  /**
   * What to ask of one holder.
   *
   * @param hasty whether to give up soon, since others have some of the objects
   */
  public record Share(Contact holder, List<Long> objects, boolean hasty) {}

  private record Lacked(long object, String peer) {}

  private final PeerChooser peers;
  private final Set<Long> missing;

  /** By address as well as name, so that a peer that has moved is tried again. */
  private final Set<Contact> unreachable = new HashSet<>();

  /** Given up on in haste. They are tried again, with patience, if nobody else will do. */
  private final Set<Contact> doubted = new HashSet<>();

  private final Set<Lacked> lacked = new HashSet<>();

  /** Peers to tell the coordinator about, so that it offers recipes that do without them. */
  private final Set<String> failed = new LinkedHashSet<>();

  private final Map<Long, List<Contact>> present = new LinkedHashMap<>();
  private final Map<Long, Contact> nearest = new HashMap<>();
  private Locations locations = Locations.getDefaultInstance();
  private @Nullable Locate lastQuestion;

  public ReadPlan(PeerChooser peers, Collection<Long> objects) {
    this.peers = peers;
    missing = new LinkedHashSet<>(objects);
  }

  /** Begins a round. The shares may be read side by side. */
  public synchronized List<Share> reads(Locations found) {
    locations = found;
    peers.seemsToBeIn(found.getReaderSite());
    present.clear();
    // Locations in hand may be old, so a suspect among them isn't worth waiting for.
    boolean fresh = lastQuestion != null;
    for (Location location : found.getLocationsList()) {
      if (location.hasNearest()) {
        nearest.put(location.getObject().getId(), found.getPeers(location.getNearest()));
      }
      if (missing.contains(location.getObject().getId())) {
        present.put(
            location.getObject().getId(),
            location.getPresentList().stream()
                .map(found::getPeers)
                .filter(peer -> fresh || !peers.suspects.contains(peer.getName()))
                .toList());
      }
    }
    return share(present.keySet());
  }

  /** False if another share found its holder silent while this one waited its turn. */
  public synchronized boolean isWorthReading(Share share) {
    return !unreachable.contains(share.holder) && !(share.hasty && doubted.contains(share.holder));
  }

  public synchronized void arrived(long object) {
    missing.remove(object);
  }

  /** The holder has answered in full, so it lacks what has not arrived. */
  public synchronized void answered(Share share) {
    rest(share).forEach(object -> lacks(share, object));
  }

  /** The holder has no good copy of this object. */
  public synchronized void lacks(Share share, long object) {
    lacked.add(new Lacked(object, share.holder.getName()));
  }

  /** The holder was gone, silent or too slow. */
  public void broke(Share share) {
    synchronized (this) {
      (share.hasty ? doubted : unreachable).add(share.holder);
    }
    peers.complainOf(share.holder.getName());
  }

  /** What to read in place of a share that has ended, while the others carry on. */
  public synchronized List<Share> after(Share share) {
    return share(rest(share));
  }

  /** What is to be rebuilt from its recipe, once the round's reads have ended. */
  public synchronized List<Location> rebuilds() {
    present.forEach(
        (object, holders) -> {
          if (missing.contains(object)) {
            holders.forEach(holder -> failed.add(holder.getName()));
          }
        });
    return locations.getLocationsList().stream()
        .filter(each -> each.hasRecipe() && missing.contains(each.getObject().getId()))
        .toList();
  }

  /** For one of the {@link #rebuilds}. */
  public synchronized Resumption resumption(long object, Recipe recipe) {
    return new Resumption(object, recipe, failed);
  }

  /** A term could not be read: one of this recipe's, or of another that it was resumed with. */
  public synchronized void termFailed(Recipe recipe, HolderFailure failure) {
    List<Term> terms =
        recipe.getTermsList().stream()
            .filter(term -> term.getObject().getId() == failure.getObject())
            .toList();
    if (terms.isEmpty() && failure.getObject() != 0) {
      failed.add(failure.getPeer());
    }
    for (Term term : terms) {
      term.getHoldersList().forEach(holder -> failed.add(holder.getName()));
    }
  }

  /** Ends a round. Null if all has arrived, or there is no new failure to tell the leader of. */
  public synchronized @Nullable Locate nextQuestion() {
    if (lastQuestion == null) {
      // The first question avoids nobody, since a failure so far may be due to an old address.
      failed.clear();
    } else if (failed.size() == lastQuestion.getAvoidCount()) {
      return null;
    }
    lastQuestion = Locate.newBuilder().addAllObjects(missing).addAllAvoid(failed).build();
    return missing.isEmpty() ? null : lastQuestion;
  }

  public synchronized List<Long> missing() {
    return List.copyOf(missing);
  }

  private List<Long> rest(Share share) {
    return share.objects.stream().filter(missing::contains).toList();
  }

  private List<Share> share(Collection<Long> objects) {
    if (objects.isEmpty()) {
      return List.of();
    }
    Map<Long, List<Contact>> choices = new LinkedHashMap<>();
    Set<Long> lastChance = new HashSet<>();
    for (long id : objects) {
      List<Contact> untried =
          present.getOrDefault(id, List.of()).stream()
              .filter(peer -> !unreachable.contains(peer))
              .filter(peer -> !lacked.contains(new Lacked(id, peer.getName())))
              .toList();
      List<Contact> trusted =
          untried.stream()
              .filter(peer -> !peers.suspects.contains(peer.getName()) && !doubted.contains(peer))
              .toList();
      List<Contact> best = trusted.stream().filter(peer -> peer.equals(nearest.get(id))).toList();
      choices.put(id, trusted.isEmpty() ? untried : best.isEmpty() ? trusted : best);
      if (trusted.isEmpty() || untried.size() == 1) {
        lastChance.add(id);
      }
    }
    List<Share> shares = new ArrayList<>();
    peers
        .cover(choices)
        .forEach((holder, ids) -> shares.add(new Share(holder, ids, !lastChance.containsAll(ids))));
    return shares;
  }
}
