package org.deskfarm.core.quorum.raft;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.UncheckedIOException;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.deskfarm.core.env.Checksummed;
import org.deskfarm.core.env.SnapshotParts;
import org.deskfarm.core.quorum.log.ClientChanges;
import org.deskfarm.core.quorum.log.Lineages;
import org.deskfarm.core.quorum.log.Positions;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.CopyHead;
import org.deskfarm.format.wire.Lineage;
import org.deskfarm.format.wire.LogRecord;
import org.deskfarm.format.wire.Member;
import org.deskfarm.format.wire.Membership;
import org.deskfarm.format.wire.Position;
import org.deskfarm.format.wire.RaftBatch;
import org.deskfarm.format.wire.RaftEntry;
import org.deskfarm.format.wire.RaftOperation;
import org.deskfarm.format.wire.RaftSnapshotHead;
import org.deskfarm.format.wire.Reigns;
import org.deskfarm.format.wire.SeatCharter;
import org.deskfarm.format.wire.SeatRecord;
import org.deskfarm.format.wire.SeatVote;
import org.jspecify.annotations.Nullable;

/**
 * Everything that a member keeps on disk.
 *
 * @param snapshot has index 0 and no parts until one arrives
 * @param entries those after the snapshot
 */
public record StoredSeat(
    SeatCharter charter,
    SeatVote vote,
    RaftSnapshotHead snapshot,
    List<ByteString> parts,
    List<RaftEntry> entries) {

  /** A new standby, which has nothing yet. */
  public static StoredSeat joining(long epoch, Member member, Member sponsor) {
    var charter = SeatCharter.newBuilder().setEpoch(epoch).setMember(member).setSponsor(sponsor);
    return new StoredSeat(
        charter.build(),
        SeatVote.getDefaultInstance(),
        RaftSnapshotHead.getDefaultInstance(),
        List.of(),
        List.of());
  }

  /** The only member of a new epoch, whose history begins with this state. */
  public static StoredSeat founding(long epoch, Member member, List<ByteString> state) {
    List<ByteString> parts = RaftStateMachine.snapshotOf(Reigns.getDefaultInstance(), state);
    var snapshot =
        RaftSnapshotHead.newBuilder()
            .setIndex(1)
            .setTerm(1)
            .setParts(parts.size())
            .setMembership(Membership.newBuilder().addVoters(member))
            .setMembershipIndex(1);
    return new StoredSeat(
        joining(epoch, member, member).charter(),
        SeatVote.newBuilder().setTerm(1).build(),
        snapshot.build(),
        parts,
        List.of());
  }

  /** Null if the records, which may be only the start of a log, hold no usable state. */
  public static @Nullable StoredSeat read(List<SeatRecord> records) {
    SeatCharter charter = null;
    SeatVote vote = SeatVote.getDefaultInstance();
    RaftSnapshotHead snapshot = RaftSnapshotHead.getDefaultInstance();
    List<Checksummed> parts = new ArrayList<>();
    List<RaftEntry> entries = new ArrayList<>();
    for (int next = 0; next < records.size(); next++) {
      int place = next;
      SeatRecord record = records.get(place);
      switch (record.getKindCase()) {
        case CHARTER -> charter = record.getCharter();
        case VOTE -> vote = record.getVote();
        case SNAPSHOT -> snapshot = record.getSnapshot();
        // The list may keep a large snapshot outside the heap.
        case PART ->
            parts.add(new Checksummed(record.getPart(), () -> records.get(place).getPart()));
        case ENTRY -> {
          int before = Math.toIntExact(record.getEntry().getIndex() - snapshot.getIndex() - 1);
          entries.subList(before, entries.size()).clear();
          entries.add(record.getEntry());
        }
        case SEALED -> throw new IllegalStateException("a record of the log is still sealed");
        case COPY_PIECE, KIND_NOT_SET ->
            throw new IllegalStateException("the log is from a newer deskfarm");
      }
    }
    return charter == null || parts.size() != snapshot.getParts()
        ? null
        : new StoredSeat(charter, vote, snapshot, new SnapshotParts(parts), entries);
  }

  public StoredSeat at(Contact address) {
    return with(charter.toBuilder().setAddress(address).build());
  }

  public StoredSeat madeFrom(CopyHead origin) {
    return with(charter.toBuilder().setOrigin(origin).build());
  }

  private StoredSeat with(SeatCharter amended) {
    return new StoredSeat(amended, vote, snapshot, parts, entries);
  }

  /** Without the entries from this index on. */
  public StoredSeat before(long index) {
    return new StoredSeat(
        charter,
        vote,
        snapshot,
        parts,
        entries.stream().filter(entry -> entry.getIndex() < index).toList());
  }

  public StoredSeat with(SeatVote newVote) {
    return new StoredSeat(charter, newVote, snapshot, parts, entries);
  }

  /** A view, which reads each part only when its record is asked for. */
  public List<SeatRecord> records() {
    List<SeatRecord> first =
        List.of(
            SeatRecord.newBuilder().setCharter(charter).build(),
            SeatRecord.newBuilder().setVote(vote).build(),
            SeatRecord.newBuilder().setSnapshot(snapshot).build());
    return new AbstractList<>() {
      @Override
      public SeatRecord get(int index) {
        int part = index - first.size();
        return part < 0
            ? first.get(index)
            : part < parts.size()
                ? SeatRecord.newBuilder().setPart(parts.get(part)).build()
                : SeatRecord.newBuilder().setEntry(entries.get(part - parts.size())).build();
      }

      @Override
      public int size() {
        return first.size() + parts.size() + entries.size();
      }
    };
  }

  public Position end() {
    return entries.isEmpty()
        ? Positions.of(charter.getEpoch(), snapshot.getTerm(), snapshot.getIndex())
        : Positions.of(
            charter.getEpoch(), entries.getLast().getTerm(), entries.getLast().getIndex());
  }

  /** The coordinator's records since the snapshot, committed or not. */
  public Stream<RaftBatch> batches() {
    return entries.stream()
        .map(RaftEntry::getOperation)
        .filter(RaftOperation::hasBatch)
        .map(entry -> entry.getBatch().toBuilder().setLogFormat(entry.getLogFormat()).build());
  }

  /** The date of the last record, or 0 if there is none since the snapshot. */
  public long timeMillis() {
    return entries.reversed().stream()
        .flatMap(entry -> entry.getOperation().getBatch().getRecordsList().reversed().stream())
        .findFirst()
        .map(record -> parse(record).getTimeMillis())
        .orElse(0L);
  }

  /** Parsed one at a time, since together they may not fit in memory. */
  public static Stream<LogRecord> recordsIn(RaftBatch batch) {
    return batch.getRecordsList().stream().map(StoredSeat::parse);
  }

  static LogRecord parse(ByteString record) {
    try {
      return LogRecord.parseFrom(record);
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Where the snapshot was taken, and so the last entry that the log itself shows to be committed.
   */
  public Position base() {
    return RaftStateMachine.positionOf(head(), charter.getEpoch(), snapshot.getIndex());
  }

  public Lineage lineage() {
    List<Position> reigns = new ArrayList<>(head().getStartsList());
    for (RaftEntry entry : entries) {
      if (entry.getOperation().hasReign()) {
        reigns.add(
            entry.getOperation().getReign().toBuilder()
                .setEpoch(charter.getEpoch())
                .setIndex(entry.getIndex())
                .build());
      }
    }
    return Lineages.of(charter.getEpoch(), reigns);
  }

  /** The last entry that is a client's change, or would be if it were committed. */
  public Position lastChange() {
    for (RaftEntry entry : entries.reversed()) {
      if (recordsIn(entry.getOperation().getBatch()).anyMatch(ClientChanges::mayBeOne)) {
        return Positions.of(charter.getEpoch(), entry.getTerm(), entry.getIndex());
      }
    }
    return Positions.change(base());
  }

  private Reigns head() {
    return parts.isEmpty() ? Reigns.getDefaultInstance() : RaftStateMachine.reignsIn(parts);
  }

  /** The newest membership in the log, committed or not. */
  public Membership membership() {
    for (RaftEntry entry : entries.reversed()) {
      if (entry.getOperation().hasMembership()) {
        return entry.getOperation().getMembership();
      }
    }
    return snapshot.getMembership();
  }
}
