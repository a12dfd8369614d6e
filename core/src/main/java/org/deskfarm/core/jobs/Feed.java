package org.deskfarm.core.jobs;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.deskfarm.core.roster.Timing;
import org.deskfarm.format.wire.ListMapOutputs;
import org.deskfarm.format.wire.MapOutputs;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.WinningMap;

/**
 * Tells the gathering peers of a job's winning maps, in editions. The larger the office, the rarer
 * they are: all readers then share one answer, and each fetches many pieces from a holder at once.
 */
public final class Feed {
  private static final long EDITION_MILLIS_PER_PEER = 2;

  /** In a crowd an edition waits for this much, which makes each read from a depot about 100 kB. */
  private static final long EDITION_BYTES_PER_PEER = 4_000_000;

  private final Job job;
  private final Office office;

  /** This edition's answers, by where the reader had got to. */
  private final Map<Integer, ByteString> answers = new HashMap<>();

  private int published;
  private boolean complete;
  private long publishedBytes;
  private long reviewedAt = Long.MIN_VALUE / 2;

  Feed(Job job, Office office) {
    this.job = job;
    this.office = office;
  }

  /** The reader's end. */
  public static MapOutputs read(Reply reply) {
    try {
      return MapOutputs.parseFrom(reply.getJob().getMapOutputs());
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException("the leader's news of map outputs can't be read", e);
    }
  }

  boolean hasNews(ListMapOutputs request) {
    publishIfDue();
    return published > request.getFrom() || complete != request.getComplete();
  }

  /** {@code wanted} are objects that the reader could not fetch, which are located again. */
  ByteString answer(ListMapOutputs request, List<Long> wanted) {
    publishIfDue();
    int from = Math.clamp(request.getFrom(), 0, published);
    return wanted.isEmpty()
        ? answers.computeIfAbsent(from, _ -> news(from, wanted))
        : news(from, wanted);
  }

  /** The last edition is never held back, since every reduce waits for it. */
  private void publishIfDue() {
    int won = job.shuffle.feed().size();
    boolean tiled = job.winners.mapsComplete();
    boolean urgent = tiled != complete || (tiled && won > published);
    if (urgent || office.now() - reviewedAt >= EDITION_MILLIS_PER_PEER * office.hands().size()) {
      reviewedAt = office.now();
      answers.clear();
      long bytes = job.shuffle.bytes();
      double mapped = (double) job.winners.splitsWon() / Math.max(1, job.splits.count());
      int peers = office.roster.present().size();
      if (urgent || worthAnEdition(bytes - publishedBytes, bytes, mapped, peers)) {
        published = won;
        publishedBytes = bytes;
        complete = tiled;
      }
    }
  }

  /**
   * Editions shrink towards the end, so that little is left to fetch once the maps are done.
   *
   * @param mapped the part of the input that {@code allBytes} came from
   */
  static boolean worthAnEdition(long newBytes, long allBytes, double mapped, int peers) {
    return peers < Timing.CROWD
        || newBytes >= EDITION_BYTES_PER_PEER * peers
        || newBytes * mapped >= allBytes * (1 - mapped);
  }

  private ByteString news(int from, List<Long> wanted) {
    List<WinningMap> maps = job.shuffle.feed().subList(from, published);
    List<Long> objects = new ArrayList<>(wanted);
    maps.forEach(map -> objects.add(map.getObject()));
    return MapOutputs.newBuilder()
        .addAllMaps(maps)
        .setComplete(complete)
        .setLocations(office.store.locate(objects, ""))
        .build()
        .toByteString();
  }
}
