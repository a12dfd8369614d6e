package org.deskfarm.core.quarantine.state;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.deskfarm.format.wire.CommittedOutput;
import org.deskfarm.format.wire.JobRecord;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.QuarantineChange;
import org.deskfarm.format.wire.QuarantineImage;
import org.deskfarm.format.wire.QuarantinedPeer;

/** The replicated set of peers that may not compute. {@code QuarantineLeader} decides on them. */
public final class Quarantine {
  /** Every status carries them. */
  private static final int MOST_LISTED = 5_000;

  private final Map<String, QuarantinedPeer> peers = new TreeMap<>();
  private final Set<String> cleared = new TreeSet<>();
  private final Provenance provenance;

  public Quarantine(QuarantineImage image) {
    image.getPeersList().forEach(peer -> peers.put(peer.getPeer(), peer));
    cleared.addAll(image.getClearedList());
    provenance = new Provenance(image);
  }

  public void save(QuarantineImage.Builder image) {
    provenance.save(image.addAllPeers(peers.values()).addAllCleared(cleared));
  }

  /** Returns whether a peer was added, whose work for running jobs must now be discarded. */
  public boolean apply(QuarantineChange change, long time) {
    String peer = change.getPeer();
    if (change.getClear()) {
      peers.remove(peer);
      cleared.add(peer);
      return false;
    } else if (peers.containsKey(peer)) {
      return false;
    }
    List<CommittedOutput> outputs = provenance.take(peer);
    int unlisted = Math.max(0, outputs.size() - MOST_LISTED);
    peers.put(
        peer,
        QuarantinedPeer.newBuilder()
            .setPeer(peer)
            .setReason(change.getReason())
            .setSinceMillis(time)
            .addAllOutputs(outputs.subList(unlisted, outputs.size()))
            .setOutputsIncomplete(provenance.hasGaps() || unlisted > 0)
            .build());
    return true;
  }

  /** Which committed jobs a peer that is in quarantine may have worked on. */
  public LongPredicate mayHaveWorkedOn(String peer) {
    Set<Long> listed =
        requireNonNull(peers.get(peer)).getOutputsList().stream()
            .map(CommittedOutput::getJob)
            .collect(Collectors.toSet());
    long horizon = provenance.horizon();
    return job -> job < horizon || listed.contains(job);
  }

  /** A result that was on its way to the log when its PC was set aside must not count. */
  public JobRecord screen(JobRecord record) {
    return record.hasWon() && contains(record.getWon().getPeer())
        ? record.toBuilder().clearWon().build()
        : record;
  }

  /** Notes a job's record that has been applied, and the state that it left the job in. */
  public void follow(JobRecord record, JobStatus job) {
    if (record.hasWon()) {
      provenance.worked(job.getJob(), record.getWon().getPeer());
    }
    provenance.follow(job);
  }

  /**
   * To be called when a job has committed. Now and then it forgets the old jobs whose outputs are
   * gone.
   *
   * @param keepsRows whether a later job may have left an earlier one's rows at this path, as in a
   *     table. It then answers for that one's workers
   */
  public void prune(long job, Supplier<LongPredicate> storedJobs, Predicate<String> keepsRows) {
    provenance.prune(job, storedJobs, keepsRows);
  }

  /** A job's output rests on these PCs' kept runs as much as on its own tasks. */
  public void reuses(long job, List<String> makers) {
    makers.forEach(peer -> provenance.worked(job, peer));
  }

  /** A recovery fails every running job, and the lost history may have undone a clear. */
  public void recovered() {
    cleared.clear();
    provenance.recovered();
  }

  public boolean contains(String peer) {
    return peers.containsKey(peer);
  }

  public Collection<QuarantinedPeer> all() {
    return peers.values();
  }

  /** Since the last recovery. */
  public boolean wasCleared(String peer) {
    return cleared.contains(peer);
  }
}
