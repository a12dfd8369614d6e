package org.deskfarm.core.quorum.raft;

import com.google.protobuf.ByteString;
import io.microraft.MembershipChangeMode;
import io.microraft.RaftEndpoint;
import io.microraft.impl.log.RaftLog;
import io.microraft.impl.state.RaftState;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.groupop.UpdateRaftGroupMembersOp;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.log.SnapshotEntry;
import io.microraft.persistence.RestoredRaftState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.deskfarm.core.env.Checksummed;
import org.deskfarm.core.env.SnapshotParts;
import org.deskfarm.format.wire.Member;
import org.deskfarm.format.wire.Membership;
import org.deskfarm.format.wire.RaftEntry;
import org.deskfarm.format.wire.RaftOperation;
import org.deskfarm.format.wire.RaftSnapshotHead;
import org.deskfarm.format.wire.SeatCharter;
import org.deskfarm.format.wire.SeatVote;
import org.jspecify.annotations.Nullable;

/** Turns MicroRaft's entries, memberships and snapshots into our formats, and back. */
public final class RaftModels {
  static final String GROUP = "seats";
  static final RaftModelFactory FACTORY = new DefaultRaftModelFactory();

  /** Its hash depends on its content alone, so MicroRaft's maps iterate alike in every run. */
  record Endpoint(String name, long id) implements RaftEndpoint {
    @Override
    public Object getId() {
      return name + "#" + Long.toHexString(id);
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Endpoint that && id == that.id && name.equals(that.name);
    }

    @Override
    public int hashCode() {
      return Long.hashCode(id);
    }
  }

  /** An operation in MicroRaft's log, from which it may be sent to a new member days later. */
  record Held(RaftOperation operation, int checksum) {
    RaftOperation checked() {
      Checksummed.require(checksum, operation.getBatch().getRecordsList());
      return operation;
    }
  }

  private RaftModels() {}

  static RaftEndpoint endpoint(Member member) {
    return new Endpoint(member.getName(), member.getId());
  }

  static Member member(RaftEndpoint endpoint) {
    var known = (Endpoint) endpoint;
    return Member.newBuilder().setName(known.name()).setId(known.id()).build();
  }

  public static List<Member> everyone(Membership membership) {
    return Stream.concat(membership.getVotersList().stream(), membership.getStandbysList().stream())
        .toList();
  }

  static Membership membership(Collection<RaftEndpoint> all, Collection<RaftEndpoint> voters) {
    var membership = Membership.newBuilder();
    for (RaftEndpoint endpoint : all) {
      if (voters.contains(endpoint)) {
        membership.addVoters(member(endpoint));
      } else {
        membership.addStandbys(member(endpoint));
      }
    }
    return membership.build();
  }

  static RaftGroupMembersView view(long index, Membership membership) {
    return FACTORY
        .createRaftGroupMembersViewBuilder()
        .setLogIndex(index)
        .setMembers(endpoints(everyone(membership)))
        .setVotingMembers(endpoints(membership.getVotersList()))
        .build();
  }

  /** What MicroRaft's log holds for an operation. */
  static Object decode(RaftOperation operation) {
    if (!operation.hasMembership()) {
      return new Held(operation, Checksummed.checksum(operation.getBatch().getRecordsList()));
    }
    Membership membership = operation.getMembership();
    // MicroRaft reads the endpoint and mode only to stop a member that removes itself; none does.
    return FACTORY
        .createUpdateRaftGroupMembersOpBuilder()
        .setMembers(endpoints(everyone(membership)))
        .setVotingMembers(endpoints(membership.getVotersList()))
        .setEndpoint(endpoint(membership.getVoters(0)))
        .setMode(MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER)
        .build();
  }

  static LogEntry decode(RaftEntry entry) {
    return FACTORY
        .createLogEntryBuilder()
        .setIndex(entry.getIndex())
        .setTerm(entry.getTerm())
        .setOperation(decode(entry.getOperation()))
        .build();
  }

  static RaftEntry encode(LogEntry entry) {
    var encoded = RaftEntry.newBuilder().setIndex(entry.getIndex()).setTerm(entry.getTerm());
    if (entry.getOperation() instanceof UpdateRaftGroupMembersOp change) {
      Membership membership = membership(change.getMembers(), change.getVotingMembers());
      return encoded.setOperation(RaftOperation.newBuilder().setMembership(membership)).build();
    }
    return encoded.setOperation(((Held) entry.getOperation()).checked()).build();
  }

  static RaftSnapshotHead head(long index, int term, int parts, RaftGroupMembersView members) {
    return RaftSnapshotHead.newBuilder()
        .setIndex(index)
        .setTerm(term)
        .setParts(parts)
        .setMembership(membership(members.getMembers(), members.getVotingMembers()))
        .setMembershipIndex(members.getLogIndex())
        .build();
  }

  static SnapshotChunk chunk(RaftSnapshotHead head, int number, Checksummed content) {
    return FACTORY
        .createSnapshotChunkBuilder()
        .setIndex(head.getIndex())
        .setTerm(head.getTerm())
        .setSnapshotChunkIndex(number)
        .setSnapshotChunkCount(head.getParts())
        .setGroupMembersView(view(head.getMembershipIndex(), head.getMembership()))
        .setOperation(content)
        .build();
  }

  static ByteString content(SnapshotChunk chunk) {
    return ((Checksummed) chunk.getOperation()).bytes();
  }

  static RestoredRaftState restore(StoredSeat stored) {
    RaftSnapshotHead head = stored.snapshot();
    Member self = stored.charter().getMember();
    List<Checksummed> parts = SnapshotParts.of(stored.parts()).unread();
    SnapshotEntry snapshot = null;
    if (head.getIndex() > 0) {
      snapshot =
          FACTORY
              .createSnapshotEntryBuilder()
              .setIndex(head.getIndex())
              .setTerm(head.getTerm())
              .setGroupMembersView(view(head.getMembershipIndex(), head.getMembership()))
              .setSnapshotChunks(
                  IntStream.range(0, head.getParts())
                      .mapToObj(number -> chunk(head, number, parts.get(number)))
                      .toList())
              .build();
    }
    SeatVote vote = stored.vote();
    return new RestoredRaftState(
        FACTORY
            .createRaftEndpointPersistentStateBuilder()
            .setLocalEndpoint(endpoint(self))
            .setVoting(head.getMembership().getVotersList().contains(self))
            .build(),
        view(
            0,
            snapshot != null
                ? head.getMembership()
                : Membership.newBuilder().addVoters(stored.charter().getSponsor()).build()),
        FACTORY
            .createRaftTermPersistentStateBuilder()
            .setTerm(vote.getTerm())
            .setVotedFor(vote.hasCandidate() ? endpoint(vote.getCandidate()) : null)
            .build(),
        snapshot,
        stored.entries().stream().map(RaftModels::decode).toList());
  }

  static SeatVote vote(int term, @Nullable RaftEndpoint candidate) {
    var vote = SeatVote.newBuilder().setTerm(term);
    return (candidate == null ? vote : vote.setCandidate(member(candidate))).build();
  }

  /** Everything that a running node would need after a restart. */
  static StoredSeat store(SeatCharter charter, RaftState state) {
    RaftLog log = state.log();
    SnapshotEntry snapshot = log.snapshotEntry();
    RaftSnapshotHead head = RaftSnapshotHead.getDefaultInstance();
    List<Checksummed> parts = new ArrayList<>();
    if (log.snapshotIndex() > 0) {
      for (Object chunk : (List<?>) snapshot.getOperation()) {
        parts.add((Checksummed) ((SnapshotChunk) chunk).getOperation());
      }
      head =
          head(
              snapshot.getIndex(),
              snapshot.getTerm(),
              parts.size(),
              snapshot.getGroupMembersView());
    }
    List<RaftEntry> entries =
        LongStream.rangeClosed(log.snapshotIndex() + 1, log.lastLogOrSnapshotIndex())
            .mapToObj(index -> encode(log.getLogEntry(index)))
            .toList();
    return new StoredSeat(
        charter,
        vote(state.term(), state.votedEndpoint()),
        head,
        new SnapshotParts(parts),
        entries);
  }

  private static List<RaftEndpoint> endpoints(List<Member> members) {
    return members.stream().map(RaftModels::endpoint).toList();
  }
}
