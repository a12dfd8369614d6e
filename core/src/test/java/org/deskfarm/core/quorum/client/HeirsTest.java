package org.deskfarm.core.quorum.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.deskfarm.core.env.FakeLoop;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Link;
import org.deskfarm.core.env.Network;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Message;
import org.deskfarm.format.wire.Seating;
import org.junit.jupiter.api.Test;

class HeirsTest implements Network, Directory.Memory {
  private final FakeLoop loop = new FakeLoop(1);
  private final Directory directory = new Directory(loop, this, this, List.of());
  private final List<String> asked = new ArrayList<>();
  private final Map<Contact, Link> links = new HashMap<>();
  private int revision;

  HeirsTest() {
    directory.speakFor(contact("me"));
    loop.every(250, directory.heirs::tick);
  }

  @Test
  void eachOfTheFirstThreeIsAskedOnceWhoeverLeads() {
    assertThat(askedAfter(1_000, 1, "b", "a b c d e f")).containsExactly("a", "c", "d");
    assertThat(askedAfter(1_000, 1, "b", "a b c d e g")).isEmpty();
    assertThat(askedAfter(1_000, 1, "b", "a b d e g")).containsExactly("e");
    assertThat(askedAfter(1_000, 2, "g", "a d e g")).isEmpty();
  }

  @Test
  void anHeirWhoseConnectionBrokeIsAskedAgain() {
    var _ = askedAfter(1_000, 1, "b", "a b c d");
    directory.broken(to(contact("c")));
    assertThat(askedAfter(1_000, 1, "b", "a b c d")).containsExactly("c");
  }

  @Test
  void aPeerThatHasLostItsLeaderLeavesTheSeatsInPeaceForAnElection() {
    var _ = askedAfter(1_000, 1, "b", "a b c d e f");
    asked.clear();
    directory.suspect();
    loop.run(1_400);
    assertThat(asked).containsOnly("b");
    loop.run(1_000);
    assertThat(asked).containsAnyOf("a", "c", "d", "e", "f");
  }

  @Test
  void aSmallOfficeHasNone() {
    assertThat(askedAfter(100, 1, "b", "a b c d e")).isEmpty();
  }

  private List<String> askedAfter(int peers, int term, String leader, String seats) {
    asked.clear();
    directory.learn(
        leader,
        Seating.newBuilder()
            .setSize(peers)
            .setTerm(term)
            .setRevision(++revision)
            .setLeader(contact(leader))
            .addAllSeats(Stream.of(seats.split(" ")).map(HeirsTest::contact).toList())
            .build());
    loop.run(4_000);
    return asked;
  }

  private static Contact contact(String name) {
    return Contact.newBuilder().setName(name).setHost(name).setPort(1).build();
  }

  @Override
  public Link to(Contact peer) {
    return links.computeIfAbsent(peer, this::connect);
  }

  private Link connect(Contact peer) {
    return new Link() {
      @Override
      public Identity remote() {
        return new Identity(Identity.Role.PEER, peer.getName());
      }

      @Override
      public void send(Message message) {
        asked.add(peer.getName());
      }
    };
  }

  @Override
  public void probe(Contact peer, Consumer<Boolean> answered) {}

  @Override
  public Seating load() {
    return Seating.getDefaultInstance();
  }

  @Override
  public void save(Seating seating) {}
}
