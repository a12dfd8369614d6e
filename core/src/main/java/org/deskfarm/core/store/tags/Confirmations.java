package org.deskfarm.core.store.tags;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.store.placement.Recorder;
import org.deskfarm.core.store.repair.TagReader;
import org.deskfarm.core.store.state.Catalogue;
import org.deskfarm.core.store.state.Inode;
import org.deskfarm.core.store.state.UntaggedCommits;
import org.deskfarm.format.wire.JobReply;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.ReplyOrBuilder;
import org.deskfarm.format.wire.Request;
import org.deskfarm.format.wire.RequestId;
import org.deskfarm.format.wire.StoreRecord;
import org.deskfarm.format.wire.UntaggedCommit;
import org.jspecify.annotations.Nullable;

/**
 * No client is told that something is stored until three holders of each of its objects have synced
 * a tag. No length of waiting excuses that: a put goes unanswered, and a job shows as running.
 */
public final class Confirmations {
  /** A job's status must be had even while its output gets nowhere for this long. */
  private static final long STALL_MILLIS = 3_000;

  /** Or a client that waits for a stalled job would ask without a pause. */
  private static final long LEAST_HOLD_MILLIS = 1_000;

  /** A client that still waits repeats its request far more often. */
  private static final long ABANDONED_MILLIS = 60_000;

  private static final long ENCOURAGE_MILLIS = 2_000;

  /** {@code job} is the status that the answer has, if any. */
  private record Asker(PendingReply waiter, long since, @Nullable JobStatus job) {}

  /** What is at a path, for a put that found it unchanged. */
  private record Version(String path, long version) {}

  private static final class Wait {
    final TagDelivery delivery;
    final Map<RequestId, Asker> askers = new LinkedHashMap<>();
    long askedAt;
    boolean logging;

    Wait(TagDelivery delivery) {
      this.delivery = delivery;
    }

    void answer() {
      askers.values().forEach(asker -> asker.waiter.answer().run());
    }
  }

  private final Catalogue catalogue;
  private final UntaggedCommits untagged;
  private final Recorder recorder;
  private final Loop loop;
  private final TagCourier courier;
  private final Shortfalls shortfalls;
  private final Map<Long, Wait> commits = new LinkedHashMap<>();
  private final Map<Version, Wait> versions = new LinkedHashMap<>();
  private long encouragedAt;
  private boolean advanceDue;
  private boolean closed;

  Confirmations(Catalogue catalogue, Recorder recorder, TagCourier courier, Shortfalls shortfalls) {
    this.catalogue = catalogue;
    this.recorder = recorder;
    this.courier = courier;
    this.shortfalls = shortfalls;
    untagged = catalogue.holdings.untagged;
    loop = recorder.loop();
    encouragedAt = loop.now();
  }

  public void whenTagged(Request request, ReplyOrBuilder reply, PendingReply waiter) {
    JobStatus job = reply.getJob().hasStatus() ? reply.getJob().getStatus() : null;
    UntaggedCommit commit =
        job == null ? untagged.numbered(reply.getStore().getCommitted()) : commitOf(job);
    Wait wait;
    if (job != null && commit != null && commit.getLost()) {
      tellAsReported(waiter, job);
      return;
    } else if (commit != null) {
      wait = waitFor(commit);
    } else if (request.getStore().getOpen().getForPut()
        && reply.getStore().hasOpened()
        && catalogue.holdings.eras.anyBegun()) {
      wait = waitFor(reply.getStore().getOpened().getBase());
    } else {
      waiter.answer().run();
      return;
    }
    wait.askedAt = loop.now();
    wait.askers.put(request.getId(), new Asker(waiter, loop.now(), job));
    advanceSoon();
  }

  /** What clients may be told of a job that the log says this of. */
  public JobStatus asReported(JobStatus job) {
    UntaggedCommit commit = commitOf(job);
    if (commit == null) {
      return job;
    }
    JobStatus.Builder reported = job.toBuilder().setState(JobState.RUNNING);
    Wait wait = commits.get(commit.getNumber());
    if (commit.getLost()) {
      reported
          .setState(JobState.FAILED)
          .setFailure("every copy of a part of its output was lost as it was being committed")
          .setNotRetryable(
              "remove %s, which lacks that part. Any output that it replaced is in the trash"
                  .formatted(job.getOutput()));
    } else if (wait != null && isStalled(wait)) {
      reported.getStallBuilder().setObstacle(shortfalls.explain(wait.delivery.lacking()));
    }
    return reported.build();
  }

  void tick() {
    untagged.all().stream().filter(commit -> !commit.getLost()).toList().forEach(this::review);
    long now = loop.now();
    versions.values().removeIf(wait -> now - wait.askedAt > ABANDONED_MILLIS && giveUp(wait));
    commits.values().stream().filter(this::isStalled).toList().forEach(this::tellOfStall);
    advanceSoon();
    encourage();
  }

  void advanceSoon() {
    if (!advanceDue && !(commits.isEmpty() && versions.isEmpty())) {
      advanceDue = true;
      loop.execute(this::advance);
    }
  }

  public void close() {
    closed = true;
  }

  private @Nullable UntaggedCommit commitOf(JobStatus job) {
    return job.getState() == JobState.COMMITTED ? untagged.ofJob(job.getJob()) : null;
  }

  /** A failure is logged before it is told, or the job would commit once its output was purged. */
  private void review(UntaggedCommit commit) {
    Wait wait = waitFor(commit);
    if (commit.getJob() != 0
        && !wait.logging
        && isStalled(wait)
        && wait.delivery.lacksALostObject()) {
      wait.logging = true;
      recorder.append(
          StoreRecord.newBuilder().setLostUntagged(commit.getNumber()),
          () -> {
            commits.remove(commit.getNumber());
            wait.delivery.giveUp();
            wait.askers
                .values()
                .forEach(asker -> tellAsReported(asker.waiter, requireNonNull(asker.job)));
          });
    }
  }

  private Wait waitFor(UntaggedCommit commit) {
    return commits.computeIfAbsent(
        commit.getNumber(), _ -> begin(() -> NamedFiles.of(commit, catalogue.names), null));
  }

  /** These files may be from before tags, or their tagged holders may have been replaced. */
  private Wait waitFor(String path) {
    return versions.computeIfAbsent(
        new Version(path, catalogue.version(path)),
        _ -> {
          List<Inode> files = catalogue.names.get(path).files().toList();
          var objects = new LongOpenHashSet();
          files.forEach(file -> file.packed().forEachObject(objects::add));
          return begin(() -> NamedFiles.committedWith(files, catalogue.names), objects);
        });
  }

  private Wait begin(Supplier<Deque<NamedFiles.Named>> files, @Nullable LongSet only) {
    return new Wait(new TagDelivery(catalogue, loop, courier, shortfalls, files, only));
  }

  private void advance() {
    advanceDue = false;
    if (closed) {
      return;
    }
    for (long number : List.copyOf(commits.keySet())) {
      Wait wait = requireNonNull(commits.get(number));
      if (!wait.logging && isOver(wait)) {
        // Logged first, or a later leader could show as running a job that this one reported.
        wait.logging = true;
        recorder.append(
            StoreRecord.newBuilder().setTagged(number),
            () -> {
              commits.remove(number);
              wait.answer();
            });
      }
    }
    for (Version version : List.copyOf(versions.keySet())) {
      if (isOver(requireNonNull(versions.get(version)))) {
        requireNonNull(versions.remove(version)).answer();
      }
    }
  }

  private boolean isOver(Wait wait) {
    if (wait.delivery.advance()) {
      advanceSoon();
    }
    return wait.delivery.done();
  }

  private static boolean giveUp(Wait wait) {
    wait.delivery.giveUp();
    return true;
  }

  private boolean isStalled(Wait wait) {
    return !wait.delivery.done() && loop.now() - wait.delivery.progressAt() >= STALL_MILLIS;
  }

  private void tellOfStall(Wait wait) {
    for (var each : List.copyOf(wait.askers.entrySet())) {
      Asker asker = each.getValue();
      if (asker.job != null && loop.now() - asker.since >= LEAST_HOLD_MILLIS) {
        wait.askers.remove(each.getKey());
        tellAsReported(asker.waiter, asker.job);
      }
    }
  }

  private void tellAsReported(PendingReply waiter, JobStatus job) {
    var status = JobReply.newBuilder().setStatus(asReported(job));
    waiter.instead().accept(Reply.newBuilder().setJob(status));
  }

  /** A large commit may take longer than a client waits for a coordinator that is silent. */
  private void encourage() {
    long now = loop.now();
    if (now - encouragedAt >= ENCOURAGE_MILLIS) {
      encouragedAt = now;
      Stream.concat(commits.values().stream(), versions.values().stream())
          .filter(wait -> now - wait.delivery.progressAt() < TagReader.STUCK_MILLIS)
          .flatMap(wait -> wait.askers.values().stream())
          .forEach(asker -> asker.waiter.encourage().run());
    }
  }
}
