package org.deskfarm.core.quorum.raft;

import static org.deskfarm.core.quorum.raft.RaftModels.FACTORY;
import static org.deskfarm.core.quorum.raft.RaftModels.GROUP;

import io.microraft.RaftEndpoint;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.InstallSnapshotResponse;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import java.util.List;
import java.util.function.Function;
import org.deskfarm.core.env.Checksummed;
import org.deskfarm.format.wire.RaftAppend;
import org.deskfarm.format.wire.RaftAppended;
import org.deskfarm.format.wire.RaftBallot;
import org.deskfarm.format.wire.RaftEntry;
import org.deskfarm.format.wire.RaftSnapshotHead;
import org.deskfarm.format.wire.RaftSnapshotPart;
import org.deskfarm.format.wire.RaftSnapshotPull;
import org.deskfarm.format.wire.RaftTag;
import org.deskfarm.format.wire.RaftVote;
import org.deskfarm.format.wire.SeatMessage;

/** Turns MicroRaft's messages into ours, and back. */
final class RaftMessages {
  /** MicroRaft limits a message's entries by count alone. It sends again what is left out. */
  private static final int APPEND_BYTES = 1 << 20;

  private RaftMessages() {}

  /** {@code lastIndex} is the end of the sender's log. */
  static SeatMessage.Builder encode(RaftMessage message, long lastIndex) {
    var encoded = SeatMessage.newBuilder().setTerm(message.getTerm());
    return switch (message) {
      case AppendEntriesRequest request -> encoded.setAppend(encodeAppend(request));
      case AppendEntriesSuccessResponse success ->
          encoded.setAppended(
              RaftAppended.newBuilder()
                  .setTag(
                      tag(success.getQuerySequenceNumber(), success.getFlowControlSequenceNumber()))
                  .setSuccess(true)
                  .setLastIndex(success.getLastLogIndex()));
      case AppendEntriesFailureResponse failure ->
          encoded.setAppended(
              RaftAppended.newBuilder()
                  .setTag(
                      tag(failure.getQuerySequenceNumber(), failure.getFlowControlSequenceNumber()))
                  .setRefusedIndex(failure.getExpectedNextIndex())
                  .setLastIndex(lastIndex));
      case PreVoteRequest trial ->
          encoded.setBallot(ballot(trial.getLastLogTerm(), trial.getLastLogIndex()).setTrial(true));
      case VoteRequest request ->
          encoded.setBallot(ballot(request.getLastLogTerm(), request.getLastLogIndex()));
      case PreVoteResponse trial ->
          encoded.setVote(RaftVote.newBuilder().setTrial(true).setGranted(trial.isGranted()));
      case VoteResponse vote -> encoded.setVote(RaftVote.newBuilder().setGranted(vote.isGranted()));
      case InstallSnapshotRequest request -> encoded.setSnapshotPart(encodePart(request));
      case InstallSnapshotResponse pull ->
          encoded.setSnapshotPull(
              RaftSnapshotPull.newBuilder()
                  .setTag(tag(pull.getQuerySequenceNumber(), pull.getFlowControlSequenceNumber()))
                  .setIndex(pull.getSnapshotIndex())
                  .setNumber(pull.getRequestedSnapshotChunkIndex()));
      default -> throw new IllegalArgumentException("not a message that seats send: " + message);
    };
  }

  static RaftMessage decode(
      RaftEndpoint sender, SeatMessage message, Function<RaftSnapshotPart, Checksummed> keep) {
    int term = message.getTerm();
    return switch (message.getKindCase()) {
      case APPEND -> decodeAppend(sender, term, message.getAppend());
      case APPENDED -> decodeAppended(sender, term, message.getAppended());
      case BALLOT -> decodeBallot(sender, term, message.getBallot());
      case VOTE -> decodeVote(sender, term, message.getVote());
      case SNAPSHOT_PART -> decodePart(sender, term, message.getSnapshotPart(), keep);
      case SNAPSHOT_PULL -> decodePull(sender, term, message.getSnapshotPull());
      default -> throw new IllegalArgumentException("not Raft's: " + message.getKindCase());
    };
  }

  private static RaftAppend.Builder encodeAppend(AppendEntriesRequest request) {
    var append =
        RaftAppend.newBuilder()
            .setTag(tag(request.getQuerySequenceNumber(), request.getFlowControlSequenceNumber()))
            .setPreviousIndex(request.getPreviousLogIndex())
            .setPreviousTerm(request.getPreviousLogTerm())
            .setCommitIndex(request.getCommitIndex());
    long bytes = 0;
    for (LogEntry entry : request.getLogEntries()) {
      RaftEntry encoded = RaftModels.encode(entry);
      bytes += encoded.getSerializedSize();
      if (bytes > APPEND_BYTES && append.getEntriesCount() > 0) {
        break;
      }
      append.addEntries(encoded);
    }
    return append;
  }

  private static RaftSnapshotPart.Builder encodePart(InstallSnapshotRequest request) {
    var part =
        RaftSnapshotPart.newBuilder()
            .setTag(tag(request.getQuerySequenceNumber(), request.getFlowControlSequenceNumber()))
            .setHead(
                RaftModels.head(
                    request.getSnapshotIndex(),
                    request.getSnapshotTerm(),
                    request.getTotalSnapshotChunkCount(),
                    request.getGroupMembersView()));
    SnapshotChunk chunk = request.getSnapshotChunk();
    return chunk == null
        ? part
        : part.setNumber(chunk.getSnapshotChunkIndex()).setContent(RaftModels.content(chunk));
  }

  private static RaftMessage decodeAppend(RaftEndpoint sender, int term, RaftAppend append) {
    return FACTORY
        .createAppendEntriesRequestBuilder()
        .setGroupId(GROUP)
        .setSender(sender)
        .setTerm(term)
        .setPreviousLogIndex(append.getPreviousIndex())
        .setPreviousLogTerm(append.getPreviousTerm())
        .setCommitIndex(append.getCommitIndex())
        .setLogEntries(append.getEntriesList().stream().map(RaftModels::decode).toList())
        .setQuerySequenceNumber(append.getTag().getQuery())
        .setFlowControlSequenceNumber(append.getTag().getFlow())
        .build();
  }

  private static RaftMessage decodeAppended(RaftEndpoint sender, int term, RaftAppended answer) {
    if (answer.getSuccess()) {
      return FACTORY
          .createAppendEntriesSuccessResponseBuilder()
          .setGroupId(GROUP)
          .setSender(sender)
          .setTerm(term)
          .setLastLogIndex(answer.getLastIndex())
          .setQuerySequenceNumber(answer.getTag().getQuery())
          .setFlowControlSequenceNumber(answer.getTag().getFlow())
          .build();
    }
    return FACTORY
        .createAppendEntriesFailureResponseBuilder()
        .setGroupId(GROUP)
        .setSender(sender)
        .setTerm(term)
        .setExpectedNextIndex(answer.getRefusedIndex())
        .setQuerySequenceNumber(answer.getTag().getQuery())
        .setFlowControlSequenceNumber(answer.getTag().getFlow())
        .build();
  }

  private static RaftMessage decodeBallot(RaftEndpoint sender, int term, RaftBallot ballot) {
    if (ballot.getTrial()) {
      return FACTORY
          .createPreVoteRequestBuilder()
          .setGroupId(GROUP)
          .setSender(sender)
          .setTerm(term)
          .setLastLogIndex(ballot.getLastIndex())
          .setLastLogTerm(ballot.getLastTerm())
          .build();
    }
    return FACTORY
        .createVoteRequestBuilder()
        .setGroupId(GROUP)
        .setSender(sender)
        .setTerm(term)
        .setLastLogIndex(ballot.getLastIndex())
        .setLastLogTerm(ballot.getLastTerm())
        .setSticky(true)
        .build();
  }

  private static RaftMessage decodeVote(RaftEndpoint sender, int term, RaftVote vote) {
    if (vote.getTrial()) {
      return FACTORY
          .createPreVoteResponseBuilder()
          .setGroupId(GROUP)
          .setSender(sender)
          .setTerm(term)
          .setGranted(vote.getGranted())
          .build();
    }
    return FACTORY
        .createVoteResponseBuilder()
        .setGroupId(GROUP)
        .setSender(sender)
        .setTerm(term)
        .setGranted(vote.getGranted())
        .build();
  }

  private static RaftMessage decodePart(
      RaftEndpoint sender,
      int term,
      RaftSnapshotPart part,
      Function<RaftSnapshotPart, Checksummed> keep) {
    RaftSnapshotHead head = part.getHead();
    return FACTORY
        .createInstallSnapshotRequestBuilder()
        .setGroupId(GROUP)
        .setSender(sender)
        .setTerm(term)
        .setSenderLeader(true)
        .setSnapshotIndex(head.getIndex())
        .setSnapshotTerm(head.getTerm())
        .setTotalSnapshotChunkCount(head.getParts())
        .setGroupMembersView(RaftModels.view(head.getMembershipIndex(), head.getMembership()))
        .setSnapshotChunk(
            part.hasContent() ? RaftModels.chunk(head, part.getNumber(), keep.apply(part)) : null)
        .setSnapshottedMembers(List.of(sender))
        .setQuerySequenceNumber(part.getTag().getQuery())
        .setFlowControlSequenceNumber(part.getTag().getFlow())
        .build();
  }

  private static RaftMessage decodePull(RaftEndpoint sender, int term, RaftSnapshotPull pull) {
    return FACTORY
        .createInstallSnapshotResponseBuilder()
        .setGroupId(GROUP)
        .setSender(sender)
        .setTerm(term)
        .setSnapshotIndex(pull.getIndex())
        .setRequestedSnapshotChunkIndex(pull.getNumber())
        .setQuerySequenceNumber(pull.getTag().getQuery())
        .setFlowControlSequenceNumber(pull.getTag().getFlow())
        .build();
  }

  private static RaftBallot.Builder ballot(int lastTerm, long lastIndex) {
    return RaftBallot.newBuilder().setLastTerm(lastTerm).setLastIndex(lastIndex);
  }

  private static RaftTag.Builder tag(long query, long flow) {
    return RaftTag.newBuilder().setQuery(query).setFlow(flow);
  }
}
