package org.deskfarm.core.jobs.leader;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.store.state.Paths;
import org.deskfarm.core.store.state.Selection;
import org.deskfarm.format.text.InputNames;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.Refusal.Reason;
import org.deskfarm.format.wire.SubmitJobOrBuilder;

/**
 * The outputs of unfinished jobs, and whether a new job has said which version of them it reads.
 */
public final class PendingOutputs {
  private final Map<Long, JobStatus> unfinished = new TreeMap<>();
  private final Set<Long> awaited = new TreeSet<>();
  private final boolean currentInput;
  private final String user;

  /** As in any database, a statement sees a table as its last commit left it. */
  private final boolean readsCommittedTables;

  public PendingOutputs(Collection<JobStatus> unfinished, SubmitJobOrBuilder job, String user) {
    unfinished.forEach(each -> this.unfinished.put(each.getJob(), each));
    this.user = user;
    currentInput = job.getCurrentInput();
    readsCommittedTables = job.getOutput().isEmpty() || job.getProgram().getQuery().hasChange();
    for (Deque<Long> next = new ArrayDeque<>(job.getAfterList()); !next.isEmpty(); ) {
      JobStatus earlier = this.unfinished.get(next.remove());
      if (earlier != null && awaited.add(earlier.getJob())) {
        next.addAll(earlier.getAfterList());
      }
    }
  }

  /** Whether the new job must wait. */
  boolean awaitsAny() {
    return !awaited.isEmpty();
  }

  /**
   * Refuses an input that another job of the user's will change, unless the new one waits for it.
   */
  void checkInput(String typed) {
    for (JobStatus other : unfinished.values()) {
      if (!currentInput
          && other.getUser().equals(user)
          && !awaited.contains(other.getJob())
          && !(readsCommittedTables && other.getQuery().hasChangedRows())
          && touches(typed, other.getOutput())) {
        throw new Refused(
            Reason.INVALID,
            "your job %d is about to write %s, which changes %s. Add --after %1$d to read what it writes, or --current-input to read what is there now"
                .formatted(other.getJob(), other.getOutput(), typed));
      }
    }
  }

  /** The same for what the client itself reads at the submit, which can't wait. */
  public void checkReadAtSubmit(String typed, String reader) {
    for (JobStatus other : unfinished.values()) {
      boolean matters = other.getUser().equals(user) || awaited.contains(other.getJob());
      if (!currentInput && matters && touches(typed, other.getOutput())) {
        throw new Refused(
            Reason.INVALID,
            "%s reads %s at the submit, and job %d is about to write %s. Submit after `deskfarm job wait %3$d`, or add --current-input to read what is there now"
                .formatted(reader, typed, other.getJob(), other.getOutput()));
      }
    }
  }

  /** Whether a name or pattern takes in this folder or anything in it, once the folder exists. */
  public static boolean touches(String typed, String folder) {
    List<String> parts = Paths.names(Paths.tidyPattern(typed));
    List<String> names = Paths.names(folder);
    int shared = Math.min(parts.size(), names.size());
    return !folder.isEmpty()
        && Selection.covers("/" + String.join("/", parts.subList(0, shared)), folder)
        && names.subList(shared, names.size()).stream()
            .allMatch(name -> InputNames.kindOf(name) == InputNames.Kind.INPUT);
  }
}
