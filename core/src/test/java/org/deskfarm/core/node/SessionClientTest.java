package org.deskfarm.core.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.deskfarm.core.env.FakeLoop;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Link;
import org.deskfarm.core.env.Network;
import org.deskfarm.core.quorum.client.Directory;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.DiskState;
import org.deskfarm.format.wire.Gather;
import org.deskfarm.format.wire.JobOrder;
import org.deskfarm.format.wire.ListPages;
import org.deskfarm.format.wire.Message;
import org.deskfarm.format.wire.PeerInfo;
import org.deskfarm.format.wire.RunListing;
import org.deskfarm.format.wire.Seating;
import org.deskfarm.format.wire.StartAttempt;
import org.deskfarm.format.wire.StoreOrder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A peer of an office of 1,000, as its leader changes. */
class SessionClientTest implements Network, Directory.Memory, Storage, Work {
  private static final int LEASED = 10;

  private final FakeLoop loop = new FakeLoop(1);
  private final Directory directory = new Directory(loop, this, this, List.of());
  private final Map<Contact, Link> links = new HashMap<>();
  private final List<Message> sent = new ArrayList<>();
  private final SessionClient peer;

  SessionClientTest() {
    Contact self = contact("me", "here");
    directory.speakFor(self);
    var info = PeerInfo.newBuilder().setContact(self).setSlots(1).build();
    peer = new SessionClient(loop, this, directory, info, this, this);
    peer.start();
    elect(1, contact("first", "there"));
    loop.run(3_500);
  }

  @Test
  void itLeavesASlowSuccessorInPeaceButNotForGood() {
    elect(2, contact("second", "there"));

    loop.run(4_000);
    assertThat(sent).filteredOn(Message::hasHello).hasSize(1);
    assertThat(sent).noneMatch(SessionClientTest::asksWhoLeads);
    loop.run(4_000);
    assertThat(sent).anyMatch(SessionClientTest::asksWhoLeads);
  }

  @Test
  void itBeatsThroughItsOwnBacklogAndBlamesNoLeaderWhoseOrdersMayBeInIt() {
    elect(2, contact("second", "there"));
    loop.run(3_000);
    sent.clear();
    loop.backlogMillis = 60_000;
    loop.timersLateMillis = 60_000;

    loop.run(20_000);

    assertThat(sent).filteredOn(Message::hasReport).hasSizeGreaterThanOrEqualTo(20);
    assertThat(sent).noneMatch(SessionClientTest::asksWhoLeads);
  }

  @ParameterizedTest
  @CsvSource({"there, 10", "here, 2"})
  void itKeepsItsLeaseUnlessTheSuccessorSharesItsMachine(String host, int kept) {
    for (int map = 1; map <= LEASED; map++) {
      var order = StartAttempt.newBuilder().setLeaseWindow(2);
      order.getTaskBuilder().setJob(1).setAttempt(map);
      peer.taskSlots.obey(JobOrder.newBuilder().setStart(order).build());
    }

    elect(2, contact("second", host));
    loop.run(100);

    assertThat(sent)
        .filteredOn(Message::hasHello)
        .map(message -> message.getHello().getReport().getLeasedCount())
        .containsExactly(kept);
  }

  private static boolean asksWhoLeads(Message message) {
    return message.hasWhoLeads() && !message.getWhoLeads().getStanding();
  }

  private void elect(int term, Contact leader) {
    sent.clear();
    var seating = Seating.newBuilder().setSize(1_000).setTerm(term).setLeader(leader);
    seating.addSeats(term == 1 ? contact("second", "there") : leader);
    directory.learn(leader.getName(), seating.addSeats(contact("third", "far")).build());
  }

  private static Contact contact(String name, String host) {
    return Contact.newBuilder().setName(name).setHost(host).setPort(1).build();
  }

  @Override
  public Link to(Contact other) {
    return links.computeIfAbsent(
        other,
        _ ->
            new Link() {
              @Override
              public Identity remote() {
                return new Identity(Identity.Role.PEER, other.getName());
              }

              @Override
              public void send(Message message) {
                sent.add(message);
              }
            });
  }

  @Override
  public void probe(Contact other, Consumer<Boolean> answered) {}

  @Override
  public Seating load() {
    return Seating.getDefaultInstance();
  }

  @Override
  public void save(Seating seating) {}

  @Override
  public DiskState state() {
    return DiskState.getDefaultInstance();
  }

  @Override
  public void execute(StoreOrder order) {}

  @Override
  public void avoid(String other) {}

  @Override
  public void sessionEnded() {}

  @Override
  public void start(StartAttempt order, TaskSlots.Ticket ticket) {}

  @Override
  public void stop(long attempt) {}

  @Override
  public void gather(Gather order) {}

  @Override
  public void listed(RunListing news) {}

  @Override
  public void keep(ListPages pages) {}

  @Override
  public void forget(long job) {}
}
