package org.deskfarm.core.env;

import java.util.function.Supplier;
import org.deskfarm.format.WorkBudget;
import org.deskfarm.format.wire.Refusal;

/**
 * Runs the leader's steps that change no replicated state, so that one which goes wrong fails only
 * its own request or job. If it ended the process, the next leader would be given the same step.
 */
public final class StepGuard {
  private final Loop loop;
  private final Supplier<WorkBudget> budgets;

  public StepGuard(Loop loop, Supplier<WorkBudget> budgets) {
    this.loop = loop;
    this.budgets = budgets;
  }

  /** For a step whose work goes by the names that it was given. */
  public <T> T get(Supplier<T> step) {
    return get(step, "Give fewer names or patterns at once, and name no folder many times");
  }

  /**
   * Throws only {@link Refused}, or {@link DamagedState}, which must stop this seat.
   *
   * @param cure what the user can do if the step is too large
   */
  public <T> T get(Supplier<T> step, String cure) {
    try {
      return budgets.get().run(step);
    } catch (Refused | DamagedState expected) {
      throw expected;
    } catch (WorkBudget.ExceededException exceeded) {
      throw new Refused(Refusal.Reason.TOO_LARGE, "it " + exceeded.getMessage() + ". " + cure);
    } catch (RuntimeException | StackOverflowError fault) {
      loop.survive(fault);
      // The fault's own words may quote what the caller may not see.
      throw new Refused(
          Refusal.Reason.INTERNAL,
          "a fault in deskfarm's coordinator stopped it (%s). The leader's log has the details"
              .formatted(fault.getClass().getSimpleName()));
    }
  }

  public void run(Runnable step) {
    var _ =
        get(
            () -> {
              step.run();
              return true;
            });
  }
}
