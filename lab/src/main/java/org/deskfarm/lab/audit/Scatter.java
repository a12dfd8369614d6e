package org.deskfarm.lab.audit;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import org.deskfarm.api.Emitter;
import org.deskfarm.api.Group;
import org.deskfarm.api.Line;
import org.deskfarm.api.LineJob;
import org.deskfarm.api.LongField;
import org.deskfarm.api.Output;
import org.deskfarm.api.TextField;

/**
 * The hardest job to get exactly right: each line goes to a random reducer, so two runs of one map
 * never agree, and an output that mixes them loses some lines and doubles others.
 */
public final class Scatter extends LineJob {
  private static final int LONGEST_PAUSE_MILLIS = 600;

  private final LongField key = groupBy().longField();
  private final TextField text = value().textField();

  @Override
  public void map(Line line, Emitter out) {
    out.set(key, ThreadLocalRandom.current().nextLong()).set(text, line.text()).emit();
  }

  @Override
  public void finishMap(Emitter out) {
    dawdle();
  }

  @Override
  public void reduce(Group group, Output out) {
    while (group.next()) {
      out.append(group.get(text)).endLine();
    }
  }

  @Override
  public void finishReduce(Output out) {
    dawdle();
  }

  /** Lets faults meet running tasks, though the input is small. */
  private static void dawdle() {
    int millis = ThreadLocalRandom.current().nextInt(LONGEST_PAUSE_MILLIS);
    LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(millis));
  }

  /** Writes a jar of this class, to be shipped like any user's. */
  static Path pack(Path jar) throws IOException {
    String entry = Scatter.class.getName().replace('.', '/') + ".class";
    try (var out = new JarOutputStream(Files.newOutputStream(jar));
        InputStream code = Objects.requireNonNull(Scatter.class.getResourceAsStream("/" + entry))) {
      out.putNextEntry(new JarEntry(entry));
      code.transferTo(out);
    }
    return jar;
  }
}
