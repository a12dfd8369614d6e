package org.deskfarm.format;

import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * What one step of the coordinator may use of its only thread and of its heap. Small inputs can
 * multiply, and a full heap can't be recovered from, so work is charged here before it is done.
 *
 * <p>The charges lie in the few places that all such work passes through. They cost nothing outside
 * {@link #run}, so they never stop a record from being applied.
 */
public final class WorkBudget {
  /** A step is a few dozen instructions, so these take some seconds. */
  public static final long LEAST_STEPS = 150_000_000;

  /** A seat keeps more than this in reserve. */
  public static final long LEAST_BYTES = 48_000_000;

  private static final ScopedValue<WorkBudget> CURRENT = ScopedValue.newInstance();

  /** The step was given up. */
  public static final class ExceededException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private ExceededException(String need) {
      super(need, null, false, false);
    }
  }

  /** Few steps need more than the least, so the rest is only worked out for those. */
  private static final class Limit {
    private long most;
    private LongSupplier extra;

    Limit(long least, LongSupplier extra) {
      most = least;
      this.extra = extra;
    }

    boolean allows(long amount) {
      if (amount > most) {
        most += Math.max(0, extra.getAsLong());
        extra = () -> 0;
      }
      return amount <= most;
    }
  }

  private final Limit time;
  private final Limit memory;
  private long spent;
  private long made;

  /** Each says how much is allowed beyond the least. */
  public WorkBudget(LongSupplier extraSteps, LongSupplier extraBytes) {
    time = new Limit(LEAST_STEPS, extraSteps);
    memory = new Limit(LEAST_BYTES, extraBytes);
  }

  /** What a step has when the seats are full. */
  public static WorkBudget least() {
    return new WorkBudget(() -> 0, () -> 0);
  }

  public <T> T run(Supplier<T> step) {
    return ScopedValue.where(CURRENT, this).call(step::get);
  }

  public static void spend(long steps) {
    if (CURRENT.isBound()) {
      WorkBudget budget = CURRENT.get();
      budget.spent += steps;
      if (!budget.time.allows(budget.spent)) {
        throw new ExceededException("would keep the coordinator busy for too long");
      }
    }
  }

  /** For memory that may stay in use until the step ends. */
  public static void make(long bytes) {
    if (CURRENT.isBound()) {
      CURRENT.get().made += bytes;
      fit(0);
    }
  }

  /** For a list that is to grow to this size. A step may make several, one after another. */
  public static void fit(long bytes) {
    if (CURRENT.isBound()) {
      WorkBudget budget = CURRENT.get();
      if (!budget.memory.allows(budget.made + bytes)) {
        throw new ExceededException(
            "would need more than %d MB of the coordinator's memory"
                .formatted(budget.memory.most / 1_000_000));
      }
    }
  }
}
