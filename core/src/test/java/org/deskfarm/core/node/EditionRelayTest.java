package org.deskfarm.core.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.deskfarm.core.env.FakeLoop;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Link;
import org.deskfarm.core.env.Network;
import org.deskfarm.core.jobs.shuffle.FeedFanOut;
import org.deskfarm.core.quorum.client.Caller;
import org.deskfarm.core.quorum.client.Directory;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.MapOutputs;
import org.deskfarm.format.wire.Message;
import org.deskfarm.format.wire.Request;
import org.deskfarm.format.wire.Seating;
import org.junit.jupiter.api.Test;

/** 132 readers on two floors ask for the same editions. The first of each floor is a relay. */
class EditionRelayTest {
  private static final int READERS = 132;
  private static final int RELAYS = 4;
  private static final int READERS_OF_ONE = 32;
  private static final Contact LEADER = Contact.newBuilder().setName("leader").build();

  private final FakeLoop loop = new FakeLoop(1);
  private final Set<String> suspects = new HashSet<>();
  private final FeedFanOut fanOut = new FeedFanOut(peer -> !suspects.contains(peer));
  private final List<Reader> readers = IntStream.range(0, READERS).mapToObj(Reader::new).toList();
  private final Reader relay = readers.getFirst();
  private final List<Reader> others = readers.subList(1, READERS);
  private List<ByteString> editions = List.of(text("a".repeat(40_000)), text("b"));
  private int sentByLeader;

  @Test
  void theLeaderSendsOneCopyForEachRelay() {
    everyoneAsks(10);

    assertInformed(readers);
    assertThat(sentByLeader).isEqualTo(RELAYS);
  }

  @Test
  void littleNewsComesStraightFromTheLeader() {
    editions = List.of(text("a".repeat(10_000)));
    everyoneAsks(10);

    assertInformed(readers);
    assertThat(sentByLeader).isEqualTo(READERS);
  }

  @Test
  void aRelayMayHearAfterItsReaders() {
    relay.lagMillis = 300;
    everyoneAsks(310);

    assertInformed(readers);
    assertThat(sentByLeader).isEqualTo(RELAYS);
  }

  @Test
  void aRelayThatSleepsCostsItsReadersASecond() {
    relay.lagMillis = 90_000;
    everyoneAsks(EditionRelay.PATIENCE_MILLIS + 10);

    assertInformed(others);
    assertThat(sentByLeader).isEqualTo(RELAYS + READERS_OF_ONE);
    loop.run(100_000);
    assertInformed(readers);
  }

  @Test
  void oneThatIsSuspectedGetsNoReaders() {
    relay.lagMillis = 90_000;
    suspects.add(relay.contact.getName());
    everyoneAsks(10);

    assertInformed(others);
  }

  @Test
  void oneThatHasCrashedCostsNoWait() {
    relay.takesCalls = false;
    everyoneAsks(10);

    assertInformed(others);
  }

  @Test
  void oneThatChangesTheEditionsIsNotBelieved() {
    relay.tampering =
        message -> {
          Message.Builder changed = message.toBuilder();
          // The same bytes, cut elsewhere.
          changed.getEditionsBuilder().setEditions(0, text("a".repeat(39_999)));
          changed.getEditionsBuilder().setEditions(1, text("ab"));
          return changed.build();
        };
    everyoneAsks(10);

    assertInformed(readers);
    assertThat(sentByLeader).isEqualTo(RELAYS + READERS_OF_ONE);
  }

  @Test
  void aLatecomerIsNotSentToARelayThatHasForgotten() {
    relay.ask();
    loop.run(EditionRelay.KEPT_MILLIS + 10);
    readers.get(2).ask();
    loop.run(10);

    assertInformed(List.of(relay, readers.get(2)));
  }

  private void everyoneAsks(long millis) {
    readers.forEach(Reader::ask);
    loop.run(millis);
  }

  private void assertInformed(List<Reader> some) {
    for (Reader reader : some) {
      assertThat(reader.heard).hasSize(1);
      assertThat(reader.heard.getFirst().getEditionsList()).isEqualTo(editions);
      assertThat(reader.heard.getFirst().getComplete()).isTrue();
    }
  }

  private static ByteString text(String text) {
    return ByteString.copyFromUtf8(text);
  }

  private record Wire(Reader owner, Contact far) implements Link {
    @Override
    public Identity remote() {
      return new Identity(Identity.Role.PEER, far.getName());
    }

    @Override
    public void send(Message message) {
      owner.send(this, message);
    }
  }

  private final class Reader implements Network, Directory.Memory {
    final Contact contact;
    final Caller caller = new Caller(loop, this, new Directory(loop, this, this, List.of()));
    final Receiver receiver;
    final List<MapOutputs> heard = new ArrayList<>();
    long lagMillis = 1;
    boolean takesCalls = true;
    UnaryOperator<Message> tampering = UnaryOperator.identity();

    Reader(int number) {
      contact = Contact.newBuilder().setName("" + number).setFloor("" + number % 2).build();
      var editionRelay = new EditionRelay(loop, this);
      caller.followReferralsWith(editionRelay);
      receiver = new InTurn(caller, editionRelay);
    }

    void ask() {
      var request = Request.newBuilder();
      request.getJobBuilder().getMapOutputsBuilder().setJob(1);
      caller.ask(request, 200_000, reply -> heard.add(reply.getJob().getMapOutputs()), _ -> {});
    }

    void send(Wire wire, Message message) {
      if (message.hasRequest()) {
        Message answer = answerTo(message.getRequest());
        loop.after(lagMillis, () -> receiver.receive(wire, answer));
      } else if (!wire.far.equals(LEADER)) {
        assertThat(wire.far.getFloor()).isEqualTo(contact.getFloor());
        Reader far = readers.get(Integer.parseInt(wire.far.getName()));
        loop.after(
            1,
            far.takesCalls
                ? () -> far.receiver.receive(far.to(contact), tampering.apply(message))
                : () -> receiver.broken(wire));
      }
    }

    Message answerTo(Request request) {
      var news = MapOutputs.newBuilder().setComplete(true).addAllEditions(editions);
      boolean firstHand = request.getJob().getMapOutputs().getFirstHand();
      fanOut.share(news, 0, contact, firstHand, READERS, loop.now());
      sentByLeader += news.hasRelay() ? 0 : 1;
      var answer = Message.newBuilder();
      answer.getReplyBuilder().setId(request.getId()).getJobBuilder().setMapOutputs(news);
      return answer.build();
    }

    @Override
    public Link to(Contact peer) {
      return new Wire(this, peer);
    }

    @Override
    public void probe(Contact peer, Consumer<Boolean> answered) {}

    @Override
    public Seating load() {
      return Seating.newBuilder().setLeader(LEADER).addSeats(LEADER).build();
    }

    @Override
    public void save(Seating seating) {}
  }
}
