package org.deskfarm.core.jobs;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.deskfarm.format.wire.ListMapOutputs;
import org.deskfarm.format.wire.MapOutputs;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.Winner;
import org.deskfarm.format.wire.WinningMap;
import org.jspecify.annotations.Nullable;

/**
 * Tells the gathering peers of a job's winning maps, in editions. The larger the office, the rarer
 * they are: all readers then share one answer, and each fetches many pieces from a holder at once.
 */
public final class Feed {
  private static final long EDITION_MILLIS_PER_PEER = 2;

  /** In a crowd an edition waits for this much, which makes each read from a depot about 100 kB. */
  private static final long EDITION_BYTES_PER_PEER = 4_000_000;

  /** How stale a crowd's shared answers may be. */
  static final long CROWD_ANSWER_MILLIS = 500;

  /** A reader that wants more than this part of the maps is told where all that are wanted lie. */
  private static final double FEW_WANTED = 0.2;

  /** Where the reader had got to, and which list of wanted maps it is to hear of, if any. */
  private record Question(int from, @Nullable Wants wants) {}

  private final Job job;
  private final Office office;
  private final Wants fewWants = new Wants();
  private final Wants allWants = new Wants();

  private final Map<Question, ByteString> answers = new HashMap<>();

  private int published;
  private int previous;
  private boolean complete;
  private long publishedBytes;
  private long answeredAt = Long.MIN_VALUE / 2;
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

  /** Takes in the maps that a reader could not fetch, and returns those that are news. */
  List<Winner> noteWanted(ListMapOutputs request) {
    List<Integer> maps = request.getWantedList();
    if (crowded() && wants(request).equals(fewWants)) {
      var _ = fewWants.note(maps, office.now());
    }
    return winners(crowded() ? allWants.note(maps, office.now()) : maps);
  }

  /** After an exodus, a leader that told each of a crowd its own news would do nothing else. */
  boolean crowded() {
    return office.roster.crowded();
  }

  /** The maps that the reader wants are located again. */
  ByteString answer(ListMapOutputs request) {
    publishIfDue();
    int from = Math.clamp(request.getFrom(), 0, published);
    // Or a slow leader, whose readers are spread over many editions, would get slower still.
    if (request.getWantedCount() == 0 || (crowded() && from < previous)) {
      return answers.computeIfAbsent(new Question(from, null), _ -> news(from, List.of()));
    }
    if (!crowded()) {
      return news(from, request.getWantedList());
    }
    if (office.now() - answeredAt >= CROWD_ANSWER_MILLIS) {
      answeredAt = office.now();
      answers.keySet().removeIf(question -> question.wants != null);
    }
    Wants wants = wants(request);
    return answers.computeIfAbsent(
        new Question(from, wants), _ -> news(from, wants.recent(office.now())));
  }

  private Wants wants(ListMapOutputs request) {
    return request.getWantedCount() <= FEW_WANTED * published ? fewWants : allWants;
  }

  private List<Winner> winners(List<Integer> maps) {
    return maps.stream().flatMap(map -> Stream.ofNullable(job.winners.map(map))).toList();
  }

  /** The last edition is never held back, since every reduce waits for it. */
  private void publishIfDue() {
    int won = job.shuffle.feed().size();
    boolean tiled = job.winners.mapsComplete();
    boolean rerunsDue = !crowded() || office.now() - reviewedAt >= CROWD_ANSWER_MILLIS;
    boolean urgent = tiled != complete || (tiled && won > published && rerunsDue);
    if (urgent || office.now() - reviewedAt >= EDITION_MILLIS_PER_PEER * office.hands().size()) {
      reviewedAt = office.now();
      answers.clear();
      long bytes = job.shuffle.bytes();
      double mapped = (double) job.winners.splitsWon() / Math.max(1, job.splits.count());
      int peers = office.hands().size();
      if (urgent || !crowded() || worthAnEdition(bytes - publishedBytes, bytes, mapped, peers)) {
        previous = published;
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
    return newBytes >= EDITION_BYTES_PER_PEER * peers
        || newBytes * mapped >= allBytes * (1 - mapped);
  }

  private ByteString news(int from, List<Integer> wanted) {
    List<WinningMap> maps = job.shuffle.feed().subList(from, published);
    List<Long> objects = new ArrayList<>();
    winners(wanted).forEach(winner -> objects.addAll(Tasks.objects(winner.getOutput())));
    objects.removeIf(object -> !office.store.readable(object));
    maps.forEach(map -> objects.add(map.getObject()));
    // An output that has lost its depots is about to be copied to another. Until reduces wait for
    // it, that is better than every reader connecting to its mapper.
    boolean depotsOnly = crowded() && !complete;
    return MapOutputs.newBuilder()
        .addAllMaps(maps)
        .setComplete(complete)
        .setLocations(
            depotsOnly ? office.store.locateInDepots(objects) : office.store.locate(objects, ""))
        .build()
        .toByteString();
  }
}
