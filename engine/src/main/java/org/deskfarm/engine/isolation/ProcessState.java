package org.deskfarm.engine.isolation;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TimeZone;

/** What a task that reaches its {@link Reach#WORKER worker} must leave as it found it. */
public final class ProcessState {
  private final List<Object> settings = settings();
  private final Set<Thread> threads = threads();

  /** Whether no setting has changed, and no thread that was started since is alive. */
  public boolean isUnchanged() {
    return settings.equals(settings()) && threads.containsAll(threads());
  }

  private static List<Object> settings() {
    return Arrays.asList(
        Locale.getDefault(),
        Locale.getDefault(Locale.Category.FORMAT),
        TimeZone.getDefault(),
        System.in,
        System.out,
        System.err,
        new HashMap<>(System.getProperties()));
  }

  /** A virtual thread shows through the threads that carry it. */
  private static Set<Thread> threads() {
    return Thread.getAllStackTraces().keySet();
  }
}
