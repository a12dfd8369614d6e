package org.deskfarm.core.quorum.log;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.deskfarm.core.env.Link;
import org.deskfarm.core.env.Releases;
import org.deskfarm.core.env.SnapshotParts;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.CopyLabel;
import org.deskfarm.format.wire.CopyPiece;
import org.deskfarm.format.wire.LogRecord;
import org.deskfarm.format.wire.Message;
import org.deskfarm.format.wire.PeerInfo;
import org.deskfarm.format.wire.Position;
import org.deskfarm.format.wire.Release;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.SeatedPeer;
import org.deskfarm.format.wire.Seating;
import org.jspecify.annotations.Nullable;

/** The state machine that a seat keeps, as consensus sees it. Everything runs on the loop. */
public interface Replica {
  /** Applies a committed record. Deterministic, and never throws: a refusal is a reply. */
  Reply apply(LogRecord record);

  /**
   * The whole state, in parts of about a megabyte at most. They may be {@link SnapshotParts}, which
   * are costly to read.
   */
  List<ByteString> snapshot();

  /** What seats compare. Equal on all that have applied the same records. */
  default List<ByteString> auditedState() {
    return snapshot();
  }

  /** A hash of running totals, which any deletion changes. It is taken after each entry. */
  default long summary() {
    return 0;
  }

  /** The earlier release that took this snapshot, and may have logged records after it. */
  default Optional<FrozenRelease> takenBy(List<ByteString> snapshot) {
    return Optional.empty();
  }

  /** Rises when a record erases something that earlier records must no longer keep on disk. */
  default long erasures() {
    return 0;
  }

  /** Replaces the whole state. */
  void restore(List<ByteString> snapshot);

  /** Called after {@link #restore} when an operator starts a new epoch from an old copy. */
  void recovered();

  /** This seat now leads, and has applied every record of earlier terms. */
  Leadership lead(Log log);

  /** What a leader may do with the log. Once it is deposed, no callback is called. */
  interface Log {
    /**
     * Records are applied in the order in which they were appended, and none is skipped while this
     * leadership lasts. {@code applied} runs straight after the record's {@link Replica#apply}.
     */
    void append(LogRecord record, Consumer<Reply> applied);

    /**
     * Runs the decision once every record in the log has been applied. What it appends comes next
     * in the log, ahead of records that have had to wait for it, and so does a decision that it
     * asks for. It costs a commit's time.
     */
    default void decide(Runnable decision) {
      decision.run();
    }

    /** The one that this leader runs, and so the office's. */
    default Release release() {
      return Releases.own();
    }

    /**
     * Ends this release's part of the log, if this leadership lasts. Records that are appended
     * later are dropped, and every peer stops its seat.
     */
    default void switchTo(String release) {
      throw new IllegalStateException("this log has only one release");
    }

    /** As {@link #switchTo}, for whichever later release comes. */
    default void stopForLaterRelease() {
      switchTo(Releases.justAfter(release().getVersion()));
    }

    /** Runs {@code read} once the state holds everything that was committed before this call. */
    void read(Runnable read);

    /** The same, without waiting for the loop's backlog. */
    default void readSoon(Runnable read) {
      read(read);
    }

    /** Runs the action once the clients' changes so far are on enough disks to be told of. */
    default void whenKept(DurabilityLevel stake, Runnable action) {
      action.run();
    }

    default void whenKept(Runnable action) {
      whenKept(DurabilityLevel.CATALOGUE, action);
    }

    /**
     * Runs the action once another seat has applied as much, with the same {@link Replica#summary}.
     * What can't be undone waits for this, so that a flipped bit in the leader can't cause it.
     */
    default void whenAgreed(Runnable action) {
      action.run();
    }

    /** The time of day that the members agree on, which is {@code own} if no other is known. */
    default long agreedTime(long own) {
      return own;
    }

    /** The size of the applied entries that a seat still has in memory. */
    default long tailBytes() {
      return 0;
    }

    /** Has every seat drop entries soon, until they take no more than this. */
    default void shortenTail(long bytes) {}

    /** Encrypts something so that only the cluster's administrator can read it. */
    default CopyPiece seal(CopyLabel label, ByteString content) {
      throw new IllegalStateException("this log has no key to seal with");
    }

    /** The last record applied. */
    Position position();

    /** The same instance until the seating changes. */
    Seating seating();

    /** By the newest membership, which counts before it is committed and published. */
    default Voters voters() {
      List<String> seats = seating().getSeatsList().stream().map(Contact::getName).toList();
      return new Voters(seats, seats, List.of());
    }
  }

  /**
   * The seats, by name.
   *
   * @param working those that the leader can reach, and that can vote
   * @param retiring those that answer, but ask to be replaced, as when a disk takes no writes
   */
  record Voters(List<String> all, List<String> working, List<String> retiring) {}

  /** One spell of leading. */
  interface Leadership {
    /** Takes a Request, a Hello or a Report. */
    void receive(Link from, Message message);

    void broken(Link link);

    /** Present peers that may hold a seat, those that tend to stay first. */
    List<PeerInfo> candidates();

    /** Present peers of every kind. */
    List<PeerInfo> present();

    /** How many peers that may hold a seat belong to the cluster, present or away. */
    int eligible();

    /** How many peers of any kind do. */
    int members();

    /** Whether it is revoked, or about to be, so that its vote can't be counted on. */
    boolean isRevoked(String peer);

    /** Whether it takes no new connections, so that a candidate couldn't ask for its vote. */
    default boolean isUncallable(String peer) {
      return false;
    }

    /** A peer that may know nobody to ask who leads, if it is time to call one. */
    default @Nullable Contact newcomer() {
      return null;
    }

    /** Runs the action once it is committed that these PCs have a log, or are about to. */
    default void recordSeated(List<SeatedPeer> peers, Runnable recorded) {
      recorded.run();
    }

    void depose();
  }
}
