package org.deskfarm.core.quorum.member;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.quorum.log.DurabilityLevel;
import org.deskfarm.core.quorum.log.Positions;
import org.deskfarm.core.quorum.raft.Consensus;
import org.deskfarm.core.quorum.raft.RaftStateMachine;
import org.deskfarm.format.wire.Member;
import org.deskfarm.format.wire.RaftBatch;
import org.deskfarm.format.wire.RaftOperation;

/**
 * Holds back what clients are told until it is on enough disks: a majority of the seats, three PCs
 * in all, and enough keepers to outlive every member. No length of waiting excuses the first two.
 */
final class Acknowledgements {
  /** As many as a file has copies. */
  static final int ENOUGH = 3;

  private record Waiter(DurabilityLevel stake, long change, long output, Runnable action) {}

  /** The PCs that have synced an entry, and those that work and so soon will. */
  record Spread(Set<String> having, Set<String> awaited) {
    int able() {
      return having.size() + awaited.size();
    }

    List<String> all() {
      return Stream.concat(having.stream(), awaited.stream()).toList();
    }
  }

  private final Loop loop;
  private final Consensus consensus;
  private final RaftStateMachine machine;
  private final MembershipManager members;
  private final MetadataBackupSender keepers;
  private final List<Waiter> waiters = new ArrayList<>();
  private long outputsProposed;
  private boolean reviewDue;

  Acknowledgements(
      Loop loop,
      Consensus consensus,
      RaftStateMachine machine,
      MembershipManager members,
      MetadataBackupSender keepers) {
    this.loop = loop;
    this.consensus = consensus;
    this.machine = machine;
    this.members = members;
    this.keepers = keepers;
  }

  void whenKept(DurabilityLevel stake, Runnable action) {
    keepers.recruit();
    var waiter = new Waiter(stake, lastChange(), machine.lastOutput(), action);
    if (mayGo(waiter)) {
      action.run();
    } else {
      waiters.add(waiter);
      reviewSoon();
    }
  }

  /** Called whenever a disk may have caught up, or a PC has gone. It may be in mid-entry. */
  void reviewSoon() {
    if (!reviewDue && (!waiters.isEmpty() || outputUnmarked())) {
      reviewDue = true;
      loop.executeSoon(this::review);
    }
  }

  private void review() {
    reviewDue = false;
    if (!consensus.leading() || consensus.term() != members.term()) {
      return;
    }
    long output = machine.lastOutput();
    // Logged, so that a later leader can tell of the job though only two PCs are on.
    if (outputUnmarked() && isKept(output, true)) {
      var mark = RaftOperation.newBuilder().setBatch(RaftBatch.newBuilder().setOutputsKept(output));
      outputsProposed = consensus.propose(mark.build()) ? output : outputsProposed;
    }
    List<Waiter> ready = new ArrayList<>();
    waiters.removeIf(waiter -> mayGo(waiter) && ready.add(waiter));
    ready.forEach(waiter -> waiter.action().run());
    keepers.hurryTo(waiters.isEmpty() ? output : lastChange());
  }

  private boolean outputUnmarked() {
    return machine.lastOutput() > Math.max(machine.outputsKept(), outputsProposed);
  }

  private long lastChange() {
    return Positions.change(machine.position()).getIndex();
  }

  private boolean mayGo(Waiter waiter) {
    return !keepers.disowned()
        && (waiter.stake() != DurabilityLevel.OUTPUT || machine.outputsKept() >= waiter.output())
        && isKept(waiter.change(), waiter.stake() == DurabilityLevel.PUT);
  }

  private boolean isKept(long index, boolean namesData) {
    Spread logs = members.spread(index);
    Spread copies = keepers.spread(index);
    List<Member> voters = members.voters();
    // With an even number of voters, the Raft library commits on half of them.
    boolean majority =
        voters.stream().filter(voter -> logs.having().contains(voter.getName())).count()
            > voters.size() / 2;
    // Of a few keepers half are enough, so that one that has just fallen asleep delays nobody.
    boolean outlivesMembers = copies.having().size() >= Math.min(ENOUGH, (copies.able() + 1) / 2);
    long pcs = Stream.concat(logs.having().stream(), copies.having().stream()).distinct().count();
    boolean onThree =
        pcs >= ENOUGH || (!namesData && logs.awaited().isEmpty() && copies.awaited().isEmpty());
    // Where all are members, this puts the name on every PC that has the bytes.
    // A keeper that has just become a member is still listed as both.
    boolean allAreMembers = logs.all().containsAll(copies.all());
    boolean besideItsData = !namesData || !allAreMembers || logs.awaited().isEmpty();
    return majority && outlivesMembers && onThree && besideItsData;
  }
}
