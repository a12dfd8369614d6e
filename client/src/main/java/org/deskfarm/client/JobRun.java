package org.deskfarm.client;

import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.deskfarm.engine.job.InvalidJobException;
import org.deskfarm.engine.job.JobInspector;
import org.deskfarm.format.wire.SubmitJob;

/** A Java job to submit. Each method stands for the option of {@code deskfarm run} of its name. */
public final class JobRun {
  private final Path jar;
  private final String className;
  private final Map<String, String> parameters = new LinkedHashMap<>();
  private final SubmitJob.Builder options = SubmitJob.newBuilder();

  private JobRun(Path jar, String className) {
    this.jar = jar;
    this.className = className;
  }

  public static JobRun of(Path jar, String className) {
    return new JobRun(jar, className);
  }

  /** May be repeated. */
  public JobRun input(String remote) {
    options.addInputs(remote);
    return this;
  }

  public JobRun output(String remote) {
    options.setOutput(remote);
    return this;
  }

  public JobRun replace() {
    options.setReplace(true);
    return this;
  }

  public JobRun parameter(String name, String value) {
    parameters.put(name, value);
    return this;
  }

  public JobRun name(String name) {
    options.setName(name);
    return this;
  }

  public JobRun token(String token) {
    options.setToken(token);
    return this;
  }

  public JobRun maps(int count) {
    options.setMaps(count);
    return this;
  }

  public JobRun reducers(int count) {
    options.setReducers(count);
    return this;
  }

  public JobRun memory(long bytes) {
    options.getProgramBuilder().setMemoryBytes(Jobs.checkedMemory(bytes));
    return this;
  }

  /** As {@code --allow errors}. */
  public JobRun allowErrors() {
    options.getProgramBuilder().setAllowErrors(true);
    return this;
  }

  public JobRun priority(int priority) {
    options.setPriority(priority);
    return this;
  }

  /** Counted from the submit. */
  public JobRun deadline(Duration time) {
    options.setDeadlineMillis(time.toMillis());
    return this;
  }

  public JobRun holderWait(Duration time) {
    options.setHolderWaitMillis(time.toMillis());
    return this;
  }

  public JobRun liveCopies(int count) {
    options.setLiveCopies(count);
    return this;
  }

  /** May be repeated. */
  public JobRun after(long job) {
    options.addAfter(job);
    return this;
  }

  public JobRun currentInput() {
    options.setCurrentInput(true);
    return this;
  }

  /** Sets the job up once on this PC, so that a mistake shows before any task starts. */
  SubmitJob toSubmit() throws InvalidJobException {
    if (options.getOutput().isEmpty()) {
      throw new IllegalArgumentException("the job has no output");
    }
    var program =
        new JavaJob(
            jar,
            List.of(),
            className,
            parameters,
            JobInspector.inspectApart(jar, className, parameters));
    SubmitJob job = program.toSubmit().mergeFrom(options.build()).build();
    program.check(job);
    return job;
  }
}
