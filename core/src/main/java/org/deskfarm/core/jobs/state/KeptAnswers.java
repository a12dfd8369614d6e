package org.deskfarm.core.jobs.state;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.deskfarm.core.store.state.Footprint;
import org.deskfarm.core.store.state.JobStorage;
import org.deskfarm.format.wire.JobImage;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.QueryImage;
import org.jspecify.annotations.Nullable;

/**
 * The answers of committed queries that have no output, until their clients have read them. They
 * have no name, tag or parity, and never reach the trash.
 */
public final class KeptAnswers {
  private static final long KEEP_MILLIS = Duration.ofHours(1).toMillis();

  /** Clients that never read their answers can't fill the seats. */
  private static final int MOST = 1_000;

  private final JobStorage storage;
  private final NavigableMap<Long, QueryImage> byQuery = new TreeMap<>();

  KeptAnswers(JobStorage storage) {
    this.storage = storage;
  }

  public boolean has(long query) {
    return byQuery.containsKey(query);
  }

  public Optional<Manifest> of(long query) {
    return Optional.ofNullable(byQuery.get(query))
        .map(kept -> storage.input(kept.getAnswer()).manifest(0))
        .map(file -> file.head().addAllChunks(file.chunks()).build());
  }

  /** The numbers under which they are frozen. */
  public Stream<Long> frozen() {
    return byQuery.values().stream().map(QueryImage::getAnswer);
  }

  /** The queries whose answers the leader is to give up. */
  public List<Long> overdue() {
    List<Long> overdue = new ArrayList<>();
    byQuery.forEach(
        (query, kept) -> {
          if (byQuery.size() - overdue.size() > MOST
              || kept.getAnswerExpires() <= storage.elapsedMillis()) {
            overdue.add(query);
          }
        });
    return overdue;
  }

  List<Long> queries() {
    return List.copyOf(byQuery.keySet());
  }

  void keep(long query, long frozen, LongStream sources) {
    var image = QueryImage.newBuilder().setAnswer(frozen);
    sources.forEach(image::addAnswerSources);
    enter(query, image.setAnswerExpires(storage.elapsedMillis() + KEEP_MILLIS).build());
  }

  /** Null if none are kept, as with an answer of release 0.4.0. */
  @Nullable LongStream sources(long query) {
    QueryImage kept = byQuery.get(query);
    return kept == null || kept.getAnswerSourcesCount() == 0
        ? null
        : IntStream.range(0, kept.getAnswerSourcesCount()).mapToLong(kept::getAnswerSources);
  }

  long footprint() {
    return byQuery.values().stream()
        .mapToLong(kept -> Footprint.ofMessage(kept.getSerializedSize()))
        .sum();
  }

  void enter(long query, QueryImage image) {
    byQuery.put(query, image);
  }

  JobImage.Builder addTo(JobImage.Builder image) {
    QueryImage kept = byQuery.get(image.getStatusOrBuilder().getJob());
    return kept == null ? image : image.setQuery(kept);
  }

  void giveUp(long query) {
    storage.releaseInput(requireNonNull(byQuery.remove(query)).getAnswer());
  }
}
