package org.deskfarm.core.quorum.raft;

import java.util.HashMap;
import java.util.Map;
import org.deskfarm.core.env.Link;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.env.Network;
import org.deskfarm.core.env.Releases;
import org.deskfarm.core.quorum.client.AddressBook;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Member;
import org.deskfarm.format.wire.Message;
import org.deskfarm.format.wire.PeerInfo;
import org.deskfarm.format.wire.Release;
import org.deskfarm.format.wire.SeatMessage;

/**
 * Carries messages between members. It deals with one process for each member at a time, so that a
 * second process on a copy of a disk can't cast that disk's vote again.
 */
public final class RaftTransport {
  /** A process that has been silent this long may have been restarted. */
  private static final long CURRENT_MILLIS = 1_000;

  private record Speaker(long boot, Link link, long heardAt) {}

  private final Loop loop;
  private final Network network;
  private final AddressBook addresses;
  private final Contact contact;
  private final long boot;
  private final Release release;
  private final Map<Member, Speaker> speakers = new HashMap<>();

  public RaftTransport(Loop loop, Network network, AddressBook addresses, PeerInfo self) {
    this.loop = loop;
    this.network = network;
    this.addresses = addresses;
    contact = self.getContact();
    release = self.hasRelease() ? self.getRelease() : Releases.own();
    boot = loop.random().nextLong();
  }

  public Contact contact() {
    return contact;
  }

  public long boot() {
    return boot;
  }

  public Release release() {
    return release;
  }

  /** False for a message from a release that might apply the log differently. */
  public boolean understands(SeatMessage message) {
    return message.getRelease().equals(release.getVersion());
  }

  /** False if another process is speaking as this member. */
  public boolean admit(Link link, Member from, SeatMessage message) {
    if (from.getId() == 0) {
      return true;
    }
    Speaker speaker = speakers.get(from);
    if (speaker == null) {
      speakers.values().removeIf(old -> !current(old));
    } else if (speaker.boot() != message.getBoot() && current(speaker)) {
      return false;
    }
    if (!message.getInquiry().getCopy()) {
      speakers.put(from, new Speaker(message.getBoot(), link, loop.now()));
    }
    return true;
  }

  public void broken(Link link) {
    speakers.values().removeIf(speaker -> speaker.link().equals(link));
  }

  public void send(Member to, SeatMessage.Builder message) {
    message.setTo(to.getId());
    Speaker speaker = speakers.get(to);
    Contact address = addresses.find(to.getName());
    if (speaker != null && current(speaker)) {
      send(speaker.link(), message);
    } else if (address != null) {
      send(network.to(address), message);
    }
  }

  public void send(Link link, SeatMessage.Builder message) {
    message
        .setSender(contact)
        .setBoot(boot)
        .setRelease(release.getVersion())
        .setClockMillis(loop.wallClock());
    link.send(Message.newBuilder().setSeat(message).build());
    if (message.hasBeat() || message.hasEcho()) {
      link.pulseIfLate();
    }
  }

  /** Answers as the member that was addressed, unless the answer names another. */
  public void answer(Link link, SeatMessage question, SeatMessage.Builder answer) {
    if (answer.getFrom() == 0) {
      answer.setFrom(question.getTo());
    }
    send(link, answer.setEpoch(question.getEpoch()).setTo(question.getFrom()));
  }

  private boolean current(Speaker speaker) {
    return loop.now() - speaker.heardAt() < CURRENT_MILLIS;
  }
}
