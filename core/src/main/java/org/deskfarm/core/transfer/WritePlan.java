package org.deskfarm.core.transfer;

import static org.deskfarm.format.Replication.COPIES;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.deskfarm.core.env.Refused;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Copy;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.Place;
import org.deskfarm.format.wire.Purpose;
import org.deskfarm.format.wire.Refusal;
import org.deskfarm.format.wire.StoredObject;
import org.deskfarm.format.wire.WriteOutcome;
import org.jspecify.annotations.Nullable;

/**
 * Decides how one object gets onto three disks. For as long as it {@link #needsAnotherTry}, the
 * caller sends the object along a chain of targets: the {@link #known} ones, or else those that the
 * leader gives for the {@link #questions}.
 */
public final class WritePlan {
  /** An object that this many peers fail to take is unlikely to be their fault. */
  private static final int MOST_FAILURES = 16;

  /** So many tries may give up on a target for being slow. Later ones wait for it. */
  private static final int HASTY_TRIES = 3;

  /** In a storm there are hundreds, and it is the leader that has named most of them. */
  private static final int MOST_SUSPECTS = 32;

  private final PeerChooser peers;
  private final ObjectRef object;
  private final Place wish;
  private final Map<String, Copy> copies = new LinkedHashMap<>();
  private final Map<String, String> failures = new LinkedHashMap<>();

  /** Given up on in haste. A try may last longer than a suspicion does. */
  private final Set<String> doubted = new LinkedHashSet<>();

  private Shelves.@Nullable Write underWay;
  private RecentChains.@Nullable Chain reusable;

  /** The holders for which the leader is being asked, if its answer may serve further chunks. */
  private @Nullable List<String> askedFor;

  private int hastyTries;
  private boolean hasty;
  private int stepsBeforeLastTry = -1;

  /** {@code made} are the copies that a refused write of the same object has left. */
  public WritePlan(PeerChooser peers, ObjectRef object, Place wish, List<Copy> made) {
    this.peers = peers;
    this.object = object;
    this.wish = wish;
    made.forEach(copy -> copies.put(copy.getPeer(), copy));
  }

  /** Whether a peer begins by keeping a copy of its own. */
  public synchronized boolean beginsHere() {
    return copies.isEmpty() && (!wish.hasFloor() || wish.getFloor().equals(peers.floor()));
  }

  public synchronized List<String> holders() {
    return List.copyOf(copies.keySet());
  }

  /** The peers that complete these holders. Null if the leader must be asked. */
  public synchronized @Nullable List<Contact> known(List<String> holders) {
    if (wish.getAdvisedCount() > 0) {
      boolean holds =
          holders.size() + wish.getAdvisedCount() == COPIES
              && wish.getAdvisedList().stream()
                  .map(Contact::getName)
                  .noneMatch(peer -> holders.contains(peer) || peers.suspects.contains(peer));
      return holds && failures.isEmpty() && doubted.isEmpty() ? wish.getAdvisedList() : null;
    }
    if (isRun()) {
      return peers.shelves.complete(
          wish,
          object.getSize(),
          holders,
          peer -> failures.containsKey(peer) || doubted.contains(peer));
    } else if (wish.getJob() == 0 || !failures.isEmpty() || !doubted.isEmpty()) {
      return null;
    }
    reusable = peers.chains.take(wish, holders);
    askedFor = reusable == null ? holders : null;
    return reusable == null ? null : reusable.targets();
  }

  /**
   * How to ask for the targets that complete these holders, with no size or count. The first
   * question avoids the suspects. A second is for when that is refused: a suspect may be back, and
   * is better than no target at all.
   */
  public synchronized List<Place> questions(List<String> holders) {
    var question =
        wish.toBuilder().clearAdvised().addAllHolders(holders).addAllAvoid(failures.keySet());
    Place certain = question.build();
    doubted.stream().filter(peer -> !failures.containsKey(peer)).forEach(question::addAvoid);
    peers.suspects.latest(MOST_SUSPECTS).stream()
        .filter(peer -> !question.getAvoidList().contains(peer) && !holders.contains(peer))
        .forEach(question::addSuspects);
    Place wary = question.build();
    return wary.equals(certain) ? List.of(certain) : List.of(wary, certain);
  }

  public synchronized boolean hasMetFailure() {
    return !failures.isEmpty();
  }

  /**
   * Begins a chain, and returns whether it is to give up on a slow target. A suspect is a target
   * only if there is no other, and is then waited for.
   */
  public synchronized boolean beginChain(List<Contact> targets) {
    hasty =
        hastyTries < HASTY_TRIES
            && targets.stream()
                .map(Contact::getName)
                .noneMatch(peer -> doubted.contains(peer) || peers.suspects.contains(peer));
    hastyTries += hasty ? 1 : 0;
    underWay = isRun() ? peers.shelves.began(targets, object.getSize()) : null;
    if (askedFor != null && askedFor.size() + targets.size() == COPIES) {
      reusable = peers.chains.open(wish, askedFor, targets);
    }
    askedFor = null;
    return hasty;
  }

  public synchronized void chainEnded(WriteOutcome outcome) {
    // A target that was given up on in haste is only a suspect, and is used again if need be.
    note(outcome, !hasty);
    endChain(!outcome.hasFailure());
  }

  /** To be called if the write is interrupted. */
  public synchronized void abandon() {
    endChain(false);
  }

  /** What became of this peer's own copy. */
  public synchronized void keptHere(WriteOutcome outcome) {
    note(outcome, true);
  }

  /**
   * False once there are three copies.
   *
   * @throws Refused if the last try got nowhere, or too many targets have failed
   */
  public synchronized boolean needsAnotherTry() {
    if (copies.size() >= COPIES) {
      return false;
    }
    int steps = copies.size() + failures.size() + hastyTries;
    if (steps == stepsBeforeLastTry || failures.size() >= MOST_FAILURES) {
      throw explained(new Refused(Refusal.Reason.UNAVAILABLE, "three copies could not be written"));
    }
    stepsBeforeLastTry = steps;
    return true;
  }

  /** With the copies so far. */
  public synchronized StoredObject stored() {
    return StoredObject.newBuilder().setObject(object).addAllCopies(copies.values()).build();
  }

  /** The refusal, with why each target failed. */
  public synchronized Refused explained(Refused refusal) {
    var text = new StringBuilder(String.valueOf(refusal.getMessage()));
    failures.forEach((peer, why) -> text.append("; peer ").append(peer).append(": ").append(why));
    return new Refused(refusal.toMessage().toBuilder().setMessage(text.toString()).build());
  }

  private boolean isRun() {
    return wish.getPurpose() == Purpose.MAP_OUTPUT;
  }

  private void endChain(boolean whole) {
    if (underWay != null) {
      peers.shelves.ended(underWay, whole);
      underWay = null;
    }
    if (reusable != null && whole) {
      peers.chains.delivered(reusable);
    }
    reusable = null;
  }

  private void note(WriteOutcome outcome, boolean failureIsFinal) {
    outcome.getCopiesList().forEach(copy -> copies.put(copy.getPeer(), copy));
    if (outcome.hasFailure()) {
      peers.suspect(outcome.getFailure().getPeer());
      if (failureIsFinal) {
        failures.put(outcome.getFailure().getPeer(), outcome.getFailure().getReason());
      } else {
        doubted.add(outcome.getFailure().getPeer());
      }
    }
  }
}
