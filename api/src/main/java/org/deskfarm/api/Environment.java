package org.deskfarm.api;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The engine's side of a job. A job reaches it through {@link Job}'s own methods. */
public abstract class Environment {
  protected Environment() {}

  protected abstract Map<String, String> parameters();

  /** Null if it was not given. */
  protected @Nullable String parameter(String name) {
    return parameters().get(name);
  }

  /** Shows that the task is not hung, and what it is doing. */
  protected abstract void status(String line);

  /** The share of the task that is done, by the job's own word. */
  protected void progress(double fraction) {}

  /** Sets a new job up, and returns the fields that it has declared. */
  protected final Schema start(Job job) throws Exception {
    job.environment = this;
    job.setUp();
    job.schema.close();
    return job.schema;
  }

  protected static Map<String, Counter> counters(Job job) {
    return job.counters;
  }

  protected static Summary summaryOver(byte[] content) {
    return new Summary(content);
  }

  protected static byte[] added(Summary summary) {
    return summary.added();
  }
}
