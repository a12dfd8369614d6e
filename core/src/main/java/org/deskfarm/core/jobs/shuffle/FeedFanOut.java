package org.deskfarm.core.jobs.shuffle;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.deskfarm.format.Digests;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.MapOutputs;

/**
 * Spares the leader sending the same editions to each of many readers. One reader on a floor gets
 * them, and the next few only their hash and that reader's address. All else that an answer says is
 * the leader's own word, so a relay can delay news but not change it (journal/relayed-editions.md).
 */
public final class FeedFanOut {
  /** Readers are referred to a relay for this long after it was sent the editions. */
  public static final long REFERRING_MILLIS = 5_000;

  /** The largest answer then takes the relay's port a quarter of a second. */
  static final int READERS_PER_RELAY = 32;

  /** Sending less than this to all readers is quicker than a second hop and its handshakes. */
  private static final long LEAST_TOTAL_BYTES = 4_000_000;

  /** A referral has about 100 itself. */
  private static final long LEAST_BYTES = 500;

  private record Span(int from, int count) {}

  private static final class Relay {
    final Contact contact;
    int readers;

    Relay(Contact contact) {
      this.contact = contact;
    }
  }

  private record Handout(ByteString hash, long until, Map<String, Relay> relayByFloor) {}

  private final Predicate<String> answers;
  private final Map<Span, Handout> handouts = new HashMap<>();

  /** {@code answers} tells whether a peer is present, and not suspected. */
  public FeedFanOut(Predicate<String> answers) {
    this.answers = answers;
  }

  /**
   * Where that pays, makes an answer's reader a relay of its editions, or refers it to one.
   *
   * @param from the number of the first of them
   * @param firstHand the reader is not to be referred
   * @param readers about how many will want them
   */
  public void share(
      MapOutputs.Builder answer,
      int from,
      Contact reader,
      boolean firstHand,
      int readers,
      long now) {
    List<ByteString> editions = answer.getEditionsList();
    long bytes = editions.stream().mapToLong(ByteString::size).sum();
    if (bytes < LEAST_BYTES || bytes * readers < LEAST_TOTAL_BYTES) {
      return;
    }
    handouts.values().removeIf(handout -> now >= handout.until);
    Handout handout =
        handouts.computeIfAbsent(
            new Span(from, editions.size()),
            _ -> new Handout(hash(editions), now + REFERRING_MILLIS, new HashMap<>()));
    answer.setHash(handout.hash);
    Relay relay = handout.relayByFloor.get(reader.getFloor());
    if (firstHand
        || relay == null
        || relay.readers == READERS_PER_RELAY
        || relay.contact.getName().equals(reader.getName())
        || !answers.test(relay.contact.getName())) {
      handout.relayByFloor.put(reader.getFloor(), new Relay(reader));
    } else {
      relay.readers++;
      answer.clearEditions().setRelay(relay.contact);
    }
  }

  /** SHA-256, since a PC that may not hold a seat must not be able to speak for the leader. */
  public static ByteString hash(List<ByteString> editions) {
    MessageDigest sha = Digests.sha256();
    for (ByteString edition : editions) {
      sha.update(ByteBuffer.allocate(Integer.BYTES).putInt(edition.size()).flip());
      sha.update(edition.asReadOnlyByteBuffer());
    }
    return ByteString.copyFrom(sha.digest());
  }
}
