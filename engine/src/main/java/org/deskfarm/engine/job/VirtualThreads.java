package org.deskfarm.engine.job;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.HotSpotDiagnosticMXBean.ThreadDumpFormat;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.deskfarm.engine.TaskException;

/** The JDK lists virtual threads only in a dump, which it writes only to a file. */
final class VirtualThreads {
  private static final Pattern VIRTUAL = Pattern.compile("\"virtual\"\\s*:\\s*true");

  private VirtualThreads() {}

  static boolean anyIsAlive(Path scratch) {
    Path dump = scratch.toAbsolutePath().resolve("threads.json");
    try {
      ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
          .dumpThreads(dump.toString(), ThreadDumpFormat.JSON);
      String threads = Files.readString(dump);
      Files.delete(dump);
      return VIRTUAL.matcher(threads).find();
    } catch (IOException e) {
      throw TaskException.of(e);
    }
  }
}
