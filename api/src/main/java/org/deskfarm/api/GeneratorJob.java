package org.deskfarm.api;

/** A job with no input, such as a simulation. The number of tasks is chosen at submit. */
public abstract non-sealed class GeneratorJob extends Job {
  protected GeneratorJob() {}

  /**
   * Called once in each task. Seed any randomness from {@code task}, so that a retry gives the same
   * records.
   *
   * @param task from 0 up to, but not including, {@code tasks}
   */
  public abstract void generate(int task, int tasks, Emitter out) throws Exception;
}
