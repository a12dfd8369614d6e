package org.deskfarm.engine.isolation;

import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Deque;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedDeque;

/**
 * Lends a job's class loaders, and keeps one, with its compiled code, while it is as good as new.
 */
final class Loaders {
  private final JobCode code;
  private final JobLoader untouched;
  private final Deque<JobLoader> idle = new ConcurrentLinkedDeque<>();

  Loaders(JobCode code) {
    this.code = code;
    untouched = code.newLoader();
  }

  /** For any number of tasks at once, of jobs that have no static field which could change. */
  JobLoader shared() {
    return untouched;
  }

  JobLoader borrow() {
    JobLoader loader = idle.poll();
    return loader == null ? code.newLoader() : loader;
  }

  void giveBack(JobLoader loader) throws IOException {
    if (isAsNew(loader)) {
      idle.push(loader);
    } else {
      loader.close();
    }
  }

  private boolean isAsNew(JobLoader loader) throws IOException {
    try {
      for (String name : loader.defined()) {
        Statics statics = code.staticsOf(name);
        if (statics == Statics.VARIABLES
            || (statics == Statics.TABLES && !hasFirstTables(loader, name))) {
          return false;
        }
      }
      return true;
    } catch (ReflectiveOperationException | LinkageError unreadable) {
      return false;
    }
  }

  private boolean hasFirstTables(JobLoader loader, String name)
      throws ReflectiveOperationException {
    for (Field used : loader.loadClass(name).getDeclaredFields()) {
      if (Modifier.isStatic(used.getModifiers())
          && used.getType().isArray()
          && !used.isSynthetic()) {
        Field first = untouched.loadClass(name).getDeclaredField(used.getName());
        used.setAccessible(true);
        first.setAccessible(true);
        if (!Objects.deepEquals(used.get(null), first.get(null))) {
          return false;
        }
      }
    }
    return true;
  }
}
