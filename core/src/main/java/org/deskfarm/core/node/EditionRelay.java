package org.deskfarm.core.node;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Link;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.env.Network;
import org.deskfarm.core.jobs.shuffle.FeedFanOut;
import org.deskfarm.core.quorum.client.Caller;
import org.deskfarm.format.wire.MapOutputs;
import org.deskfarm.format.wire.Message;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.Request;

/**
 * A peer's part in a {@link FeedFanOut}. It passes on the editions that the leader asks it to, and
 * fetches those for which the leader refers it to a neighbour. A neighbour that fails, in whatever
 * way, costs a second at most: the leader is then asked for the editions themselves.
 */
final class EditionRelay implements Network.Receiver, Caller.Referrals {
  static final long PATIENCE_MILLIS = 1_000;

  /** Longer than the leader refers readers here, since its answers may be slow. */
  static final long KEPT_MILLIS = 2 * FeedFanOut.REFERRING_MILLIS;

  private record Fetch(Link relay, Reply referral, Consumer<Reply> answered, Runnable failed) {}

  /** One who may have heard from the leader before this peer did. */
  private record Asker(Link link, ByteString hash) {}

  private final Loop loop;
  private final Network network;

  /** By their hash. */
  private final Map<ByteString, List<ByteString>> kept = new HashMap<>();

  private final List<Fetch> fetches = new ArrayList<>();
  private final List<Asker> askers = new ArrayList<>();

  EditionRelay(Loop loop, Network network) {
    this.loop = loop;
    this.network = network;
  }

  @Override
  public void follow(
      Request asked, Reply reply, Consumer<Reply> answered, Consumer<Request.Builder> askInstead) {
    MapOutputs news = reply.getJob().getMapOutputs();
    if (!news.hasRelay()) {
      answered.accept(reply);
      return;
    }
    Runnable askLeader =
        () -> {
          Request.Builder again = asked.toBuilder();
          again.getJobBuilder().getMapOutputsBuilder().setFirstHand(true);
          askInstead.accept(again);
        };
    var fetch = new Fetch(network.to(news.getRelay()), reply, answered, askLeader);
    fetches.add(fetch);
    fetch.relay.send(Message.newBuilder().setEditionsWanted(news.getHash()).build());
    loop.after(PATIENCE_MILLIS, () -> giveUp(fetch));
  }

  @Override
  public void receive(Link from, Message message) {
    if (from.remote().role() == Identity.Role.PEER) {
      switch (message.getKindCase()) {
        case REPLY -> keep(message.getReply().getJob().getMapOutputs());
        case EDITIONS_WANTED -> serve(new Asker(from, message.getEditionsWanted()));
        case EDITIONS -> arrived(from, message.getEditions());
        default -> {}
      }
    }
  }

  @Override
  public void broken(Link link) {
    List.copyOf(fetches).stream().filter(fetch -> fetch.relay.equals(link)).forEach(this::giveUp);
  }

  private void keep(MapOutputs news) {
    ByteString hash = news.getHash();
    if (!hash.isEmpty() && !news.hasRelay() && kept.put(hash, news.getEditionsList()) == null) {
      loop.after(KEPT_MILLIS, () -> kept.remove(hash));
      askers.removeIf(this::answered);
    }
  }

  private void serve(Asker asker) {
    if (!answered(asker)) {
      askers.add(asker);
      loop.after(PATIENCE_MILLIS, () -> askers.remove(asker));
    }
  }

  private boolean answered(Asker asker) {
    List<ByteString> editions = kept.get(asker.hash);
    if (editions != null) {
      var passed = MapOutputs.newBuilder().setHash(asker.hash).addAllEditions(editions);
      asker.link.send(Message.newBuilder().setEditions(passed).build());
    }
    return editions != null;
  }

  private void arrived(Link from, MapOutputs passed) {
    for (Fetch fetch : List.copyOf(fetches)) {
      ByteString hash = fetch.referral.getJob().getMapOutputs().getHash();
      if (!fetch.relay.equals(from) || !hash.equals(passed.getHash())) {
        continue;
      } else if (!hash.equals(FeedFanOut.hash(passed.getEditionsList()))) {
        giveUp(fetch);
        continue;
      }
      fetches.remove(fetch);
      Reply.Builder whole = fetch.referral.toBuilder();
      MapOutputs.Builder news = whole.getJobBuilder().getMapOutputsBuilder();
      news.clearRelay().addAllEditions(passed.getEditionsList());
      fetch.answered.accept(whole.build());
    }
  }

  private void giveUp(Fetch fetch) {
    if (fetches.remove(fetch)) {
      fetch.failed.run();
    }
  }
}
