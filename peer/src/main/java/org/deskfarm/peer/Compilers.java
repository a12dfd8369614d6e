package org.deskfarm.peer;

import java.io.IOException;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.deskfarm.net.PeerConfig;
import org.deskfarm.net.Settings;

/**
 * Which peers have the JVM's optimising compiler. It halves a leader's work, but only costs other
 * peers, and a running JVM can't be given it. So a few start with it, and a large office keeps its
 * seats to those (journal/leaders-compiler.md).
 */
public final class Compilers {
  /** The launcher reads it too. */
  public static final String SETTING = "compilers";

  private static final String BOTH = "both";
  private static final int ONE_IN = 16;

  private Compilers() {}

  /** The setting for a new peer. The founder leads until it first goes. */
  public static String settingFor(String name, boolean mayHoldSeat, boolean founder) {
    boolean drawn = new SplittableRandom(name.hashCode()).nextInt(ONE_IN) == 0;
    return founder || (mayHoldSeat && drawn) ? BOTH : "quick";
  }

  /** For the JVM of the peer in this folder. */
  public static String option(Path folder) throws IOException {
    Settings settings = Settings.read(folder.resolve(PeerConfig.FILE));
    boolean both = settings.has(SETTING) && settings.string(SETTING).equals(BOTH);
    return "-XX:TieredStopAtLevel=" + (both ? 4 : 1);
  }

  static boolean optimising() {
    return !System.getProperty("java.vm.info").contains("emulated-client");
  }
}
