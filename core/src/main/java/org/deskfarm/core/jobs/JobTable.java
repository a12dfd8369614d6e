package org.deskfarm.core.jobs;

import java.util.Collection;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.store.JobStorage;
import org.deskfarm.format.wire.CoordinatorImage;
import org.deskfarm.format.wire.JobImage;
import org.deskfarm.format.wire.JobRecord;
import org.deskfarm.format.wire.JobReply;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.Refusal.Reason;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.Submission;
import org.jspecify.annotations.Nullable;

/** The replicated state of all jobs. Only {@link #apply} changes it. */
public final class JobTable {
  private static final int MAX_RUNNING = 1_000;
  private static final int ENDED_KEPT = 500;

  /** Job numbers that a history lost in a recovery may have used. */
  private static final long RECOVERY_GAP = 1_000_000;

  private final JobStorage storage;
  private final NavigableMap<Long, Story> stories = new TreeMap<>();
  private final NavigableMap<Long, Job> running = new TreeMap<>();
  private long lastJob;

  public JobTable(JobStorage storage, CoordinatorImage image) {
    this.storage = storage;
    lastJob = image.getLastJob();
    image.getJobsList().forEach(this::enter);
  }

  public void save(CoordinatorImage.Builder image) {
    image.setLastJob(lastJob);
    for (Story story : stories.values()) {
      Job job = running.get(story.id());
      image.addJobs(job == null ? story.image() : job.image());
    }
  }

  /** Fails the running jobs: the lost history may have ended them, and deleted what they wrote. */
  public void recovered(long time) {
    lastJob += RECOVERY_GAP;
    running.values().forEach(job -> job.end(JobState.FAILED, "the cluster was recovered", time));
    running.clear();
  }

  public Reply.Builder apply(JobRecord record, Identity user, long time) {
    long id = record.hasSubmit() ? submit(record.getSubmit(), user, time) : record.getJob();
    Story story = record.hasCancel() ? ownStory(id, user) : story(id);
    Job job = running.get(id);
    if (job != null) {
      advance(job, record, user, time);
    } else if (record.hasCancel() && story.state() == JobState.COMMITTED) {
      throw new Refused(Reason.INVALID, "job " + id + " has already committed");
    }
    return Reply.newBuilder().setJob(JobReply.newBuilder().setStatus(story.status()));
  }

  Collection<Job> running() {
    return running.values();
  }

  @Nullable Job running(long id) {
    return running.get(id);
  }

  Collection<Story> stories() {
    return stories.values();
  }

  Story story(long id) {
    Story story = stories.get(id);
    if (story == null) {
      throw new Refused(Reason.NOT_FOUND, "there is no job " + id);
    }
    return story;
  }

  Story ownStory(long id, Identity user) {
    Story story = story(id);
    if (user.role() != Identity.Role.ADMIN && !user.name().equals(story.user())) {
      throw new Refused(Reason.FORBIDDEN, "job " + id + " belongs to " + story.user());
    }
    return story;
  }

  private void advance(Job job, JobRecord record, Identity user, long time) {
    job.story.add(record.getTally());
    switch (record.getKindCase()) {
      case OPEN_LEASE -> {
        if (job.leaseOf(record.getOpenLease()) == 0) {
          job.story.leaderChanged();
        }
        job.openLease(record.getOpenLease());
      }
      case WON -> job.win(record.getWon(), time);
      case FAILED -> job.fail(record.getFailed(), time);
      case CANCEL -> job.end(JobState.CANCELLED, "cancelled by " + user.name(), time);
      case SUBMIT, KIND_NOT_SET -> {}
    }
    if (job.story.state() == JobState.RUNNING && job.ready()) {
      job.commit(time);
    }
    if (job.story.state() != JobState.RUNNING) {
      running.remove(job.id());
    }
  }

  private long submit(Submission submission, Identity user, long time) {
    String token = submission.getJob().getToken();
    for (Story earlier : stories.values()) {
      boolean stands = earlier.state() == JobState.RUNNING || earlier.state() == JobState.COMMITTED;
      if (stands
          && !token.isEmpty()
          && token.equals(earlier.token())
          && user.name().equals(earlier.user())) {
        return earlier.id();
      }
    }
    if (running.size() >= MAX_RUNNING) {
      throw new Refused(Reason.UNAVAILABLE, MAX_RUNNING + " jobs are running already");
    }
    JobImage image = Admission.admit(submission, lastJob + 1, user, time, storage);
    lastJob++;
    enter(image);
    Job job = running.lastEntry().getValue();
    job.pinned().forEach(chunk -> storage.pin(chunk.getObject().getId()));
    job.openLease(submission.getLeader());
    if (stories.size() - running.size() > ENDED_KEPT) {
      stories.keySet().stream()
          .filter(id -> !running.containsKey(id))
          .findFirst()
          .ifPresent(stories::remove);
    }
    return lastJob;
  }

  private void enter(JobImage image) {
    var story = new Story(image);
    stories.put(story.id(), story);
    if (story.state() == JobState.RUNNING) {
      running.put(story.id(), new Job(image, story, storage));
    }
  }
}
