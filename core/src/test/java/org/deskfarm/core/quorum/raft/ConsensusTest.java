package org.deskfarm.core.quorum.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.Condition;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.env.Releases;
import org.deskfarm.core.quorum.log.Replica;
import org.deskfarm.core.quorum.log.SeatDisk;
import org.deskfarm.core.quorum.log.SeatDisk.Contents;
import org.deskfarm.format.wire.LogRecord;
import org.deskfarm.format.wire.Member;
import org.deskfarm.format.wire.Membership;
import org.deskfarm.format.wire.RaftAppended;
import org.deskfarm.format.wire.RaftBatch;
import org.deskfarm.format.wire.RaftEntry;
import org.deskfarm.format.wire.RaftOperation;
import org.deskfarm.format.wire.RaftSnapshotHead;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.SeatMessage;
import org.deskfarm.format.wire.SeatRecord;
import org.junit.jupiter.api.Test;

/** Raft nodes whose messages and syncs each test lets through one by one. */
class ConsensusTest {
  private record Letter(int from, int to, SeatMessage message) {}

  private static final RaftOperation NOTHING =
      RaftOperation.newBuilder().setBatch(RaftBatch.getDefaultInstance()).build();

  private static final String FATAL = "fatal";

  private List<ByteString> state = List.of();
  private final List<String> applied = new ArrayList<>();
  private final List<Consensus> nodes = new ArrayList<>();
  private final Deque<Letter> post = new ArrayDeque<>();
  private final Map<Integer, List<Runnable>> heldSyncs = new HashMap<>();

  @Test
  void anEntryCommitsOnlyOnceAMajorityHasSyncedIt() {
    Consensus leader = elect(3, 0, 1);
    long committed = leader.commitIndex();
    holdSyncs(0, 1, 2);
    leader.propose(NOTHING);
    deliverAmong(0, 1);
    releaseSyncs(1);
    deliverAmong(0, 1);
    assertThat(leader.commitIndex()).isEqualTo(committed);
    releaseSyncs(0);
    assertThat(leader.commitIndex()).isEqualTo(committed + 1);
  }

  @Test
  void anEntryThatIsProposedDuringAReadNeedsNoHeartbeat() {
    Consensus leader = elect(3, 0, 1, 2);
    leader.confirm(_ -> {});
    leader.propose(NOTHING);

    deliverAmong(0, 1, 2);

    assertThat(leader.commitIndex()).isEqualTo(leader.lastIndex());
  }

  @Test
  void aVoteCountsOnlyOnceItIsSynced() {
    holdSyncs(1);
    Consensus candidate = elect(3, 0, 1);
    assertThat(candidate.leading()).isFalse();
    releaseSyncs(1);
    deliverAmong(0, 1);
    assertThat(candidate.leading()).isTrue();
  }

  @Test
  void halfOfAnEvenGroupCommitsNothingThatTheOtherHalfCouldOverwrite() {
    Consensus first = elect(4, 0, 1, 2, 3);
    long common = first.commitIndex();
    first.propose(RaftOperation.newBuilder().setMembership(voters(3)).build());
    post.clear();

    // Node 1 is elected by three of the four, but its entries reach node 3 alone.
    Consensus second = nodes.get(1);
    nodes.forEach(Consensus::forgetLeader);
    second.campaign();
    while (!second.leading()) {
      deliverOne(1, 2, 3);
    }
    deliverAmong(1, 3);

    // To node 0 the group is 0, 1 and 2, so the vote of node 2 is enough.
    first.stepDown(second.term());
    nodes.forEach(Consensus::forgetLeader);
    first.campaign();
    deliverAmong(0, 2);
    assertThat(first.commitIndex()).isGreaterThan(common);
    assertThat(second.commitIndex()).isEqualTo(common);
  }

  /** A log that was put back to an image can take up a term in which it has led before. */
  @Test
  void aLeaderThatIsToldOfAnEntryWhichItLacksStepsDown() {
    Consensus leader = elect(3, 0, 1, 2);
    int term = leader.term();
    long committed = leader.commitIndex();
    var beyond = RaftAppended.newBuilder().setSuccess(true).setLastIndex(leader.lastIndex() + 5);
    SeatMessage answer = SeatMessage.newBuilder().setTerm(term).setAppended(beyond).build();

    leader.receive(member(1), answer);
    leader.receive(member(2), answer);

    assertThat(leader.leading()).isFalse();
    assertThat(leader.term()).isGreaterThan(term);
    assertThat(leader.commitIndex()).isEqualTo(committed);
  }

  @Test
  void aLogOfAnyLengthIsTakenUpWhole() {
    StoredSeat founded = StoredSeat.founding(1, member(0), List.of());
    List<RaftEntry> entries =
        LongStream.rangeClosed(2, 50_000)
            .mapToObj(
                index ->
                    RaftEntry.newBuilder().setIndex(index).setTerm(1).setOperation(NOTHING).build())
            .toList();
    Consensus alone =
        node(
            0,
            new StoredSeat(
                founded.charter(), founded.vote(), founded.snapshot(), founded.parts(), entries));

    alone.campaign();

    assertThat(alone.commitIndex()).isEqualTo(50_001);
  }

  @Test
  void aLargeStateIsSnapshottedLessOftenThanASmallOne() {
    Consensus leader = elect(1, 0);
    state = List.of(ByteString.copyFrom(new byte[1 << 20]));

    IntStream.range(0, 5_000).forEach(_ -> leader.propose(NOTHING));
    assertThat(leader.stored().snapshot().getIndex()).isEqualTo(4_097);
    IntStream.range(0, 20_000).forEach(_ -> leader.propose(NOTHING));
    assertThat(leader.stored().snapshot().getIndex()).isEqualTo(4_097);
    IntStream.range(0, 10_000).forEach(_ -> leader.propose(NOTHING));
    assertThat(leader.stored().snapshot().getIndex()).isEqualTo(32_768);
  }

  @Test
  void aSnapshotThatCannotBeRestoredStopsTheMember() {
    StoredSeat founded = StoredSeat.founding(1, member(0), List.of());
    List<ByteString> rotten = List.of(ByteString.copyFromUtf8("rot"));
    var stored =
        new StoredSeat(founded.charter(), founded.vote(), founded.snapshot(), rotten, List.of());

    assertThatThrownBy(() -> node(0, stored))
        .hasRootCauseInstanceOf(InvalidProtocolBufferException.class);
  }

  @Test
  void anErrorInTheMiddleOfABatchStopsTheMemberBeforeItAppliesOrSendsAnythingMore() {
    Consensus leader = elect(3, 0, 1);
    var batch = RaftBatch.newBuilder();
    Stream.of("first", FATAL, "third")
        .forEach(
            user -> batch.addRecords(LogRecord.newBuilder().setUser(user).build().toByteString()));
    leader.propose(RaftOperation.newBuilder().setBatch(batch).build());

    assertThatThrownBy(() -> deliverAmong(0, 1)).hasRootCauseInstanceOf(StackOverflowError.class);
    post.clear();
    assertThatThrownBy(leader::remind).hasRootCauseInstanceOf(StackOverflowError.class);
    assertThat(applied).containsExactly("first");
    assertThat(post).isEmpty();
  }

  /** Starts a group, in which node 0 stands with only these nodes in touch. */
  private Consensus elect(int size, int... inTouch) {
    for (int number = 0; number < size; number++) {
      nodes.add(node(number, size));
    }
    nodes.getFirst().campaign();
    deliverAmong(inTouch);
    return nodes.getFirst();
  }

  private Consensus node(int number, int size) {
    StoredSeat alone = StoredSeat.founding(1, member(number), List.of());
    RaftSnapshotHead head = alone.snapshot().toBuilder().setMembership(voters(size)).build();
    return node(
        number, new StoredSeat(alone.charter(), alone.vote(), head, alone.parts(), List.of()));
  }

  private Consensus node(int number, StoredSeat stored) {
    var loop = new StillLoop(new SplittableRandom(number), Runnable::run);
    return new Consensus(
        loop,
        new Disk(number),
        stored,
        new RaftStateMachine(loop, new Blank(), Releases.own(), 1),
        (to, message) -> post.add(new Letter(number, (int) to.getId(), message.build())),
        () -> {});
  }

  private void deliverAmong(int... inTouch) {
    while (!post.isEmpty()) {
      deliverOne(inTouch);
    }
  }

  private void deliverOne(int... inTouch) {
    Letter letter = post.remove();
    if (Arrays.stream(inTouch).filter(end -> end == letter.from() || end == letter.to()).count()
        == 2) {
      nodes.get(letter.to()).receive(member(letter.from()), letter.message());
    }
  }

  private void holdSyncs(int... numbers) {
    Arrays.stream(numbers).forEach(number -> heldSyncs.put(number, new ArrayList<>()));
  }

  private void releaseSyncs(int number) {
    heldSyncs.remove(number).forEach(Runnable::run);
  }

  private static Membership voters(int count) {
    return Membership.newBuilder()
        .addAllVoters(IntStream.range(0, count).mapToObj(ConsensusTest::member).toList())
        .build();
  }

  private static Member member(int number) {
    return Member.newBuilder().setName("" + number).setId(number).build();
  }

  private record StillLoop(RandomGenerator random, Executor executor) implements Loop {
    @Override
    public long now() {
      return 0;
    }

    @Override
    public long wallClock() {
      return 0;
    }

    @Override
    public void after(long millis, Runnable action) {}

    @Override
    public void execute(Runnable action) {
      executor.execute(action);
    }
  }

  private final class Disk implements SeatDisk {
    private final int number;

    Disk(int number) {
      this.number = number;
    }

    @Override
    public Contents load() {
      return new Contents(Condition.INTACT, List.of());
    }

    @Override
    public void append(SeatRecord record) {}

    @Override
    public void replace(List<SeatRecord> records) {}

    @Override
    public void setAside(List<SeatRecord> records) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void compact(List<SeatRecord> records) {}

    @Override
    public void sync(Runnable done) {
      if (heldSyncs.containsKey(number)) {
        heldSyncs.get(number).add(done);
      } else {
        done.run();
      }
    }
  }

  private final class Blank implements Replica {
    @Override
    public Reply apply(LogRecord record) {
      if (record.getUser().equals(FATAL)) {
        throw new StackOverflowError();
      }
      applied.add(record.getUser());
      return Reply.getDefaultInstance();
    }

    @Override
    public List<ByteString> snapshot() {
      return state;
    }

    @Override
    public void restore(List<ByteString> snapshot) {}

    @Override
    public void recovered() {}

    @Override
    public Leadership lead(Log log) {
      throw new UnsupportedOperationException();
    }
  }
}
