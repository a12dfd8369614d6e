package org.deskfarm.peer;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.deskfarm.core.env.Loop;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the leader's code compiled on a seat that has yet to lead. The start-up cache has profiles of
 * a modelled leader, and the JVM compiles each of their methods once all the classes that it uses
 * are initialised. So a seat only needs to initialise those. See journal/warm-successors.md.
 */
public final class LeaderWarmUp {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderWarmUp.class);

  /** Beside the cache: the JVM's options for a peer that may lead. The launcher reads it too. */
  private static final String OPTIONS = "leader.options";

  private static final String CLASSES = "leader.classes";
  private static final String CACHE_PROPERTY = "deskfarm.aot";
  private static final String ON_PROPERTY = "deskfarm.leader.warm";

  private static final List<String> REPLAY =
      List.of(
          "-XX:+AOTReplayTraining",
          "-XX:+UnlockExperimentalVMOptions",
          "-XX:+AOTCompileEagerly",
          // Or what the short training didn't optimise would wait for five large jobs.
          "-XX:Tier0ProfileDelayFactor=1",
          "-XX:Tier2ProfileDelayFactor=20",
          "-D" + ON_PROPERTY + "=true");

  /** Their initialisers start no thread, and load no library that a peer doesn't. */
  private static final List<String> PACKAGES =
      List.of(
          "org.deskfarm.core.",
          "org.deskfarm.format.",
          "org.deskfarm.lab.night.",
          "io.microraft.",
          "it.unimi.",
          "com.google.protobuf.",
          "java.util.");

  // The JVM looks through its whole queue for each method that it compiles, so that is kept short.
  private static final int CLASSES_PER_STEP = 10;
  private static final long STEP_MILLIS = 15;

  private final Loop loop;
  private final Queue<String> classes = new ArrayDeque<>();
  private boolean due = Boolean.getBoolean(ON_PROPERTY);

  LeaderWarmUp(Loop loop) {
    this.loop = loop;
  }

  /** For the run that makes the cache, with the classes that it has initialised. */
  public static void prepare(Path cache, List<String> initialised) throws IOException {
    Files.write(
        cache.resolveSibling(CLASSES),
        initialised.stream().filter(name -> PACKAGES.stream().anyMatch(name::startsWith)).toList());
    Files.write(cache.resolveSibling(OPTIONS), REPLAY);
  }

  /** For a JVM that starts from this cache. */
  public static List<String> options(Path cache) {
    Path file = cache.resolveSibling(OPTIONS);
    return Files.isReadable(file) ? List.of("@" + file) : List.of();
  }

  /** On the loop, where no initialiser can wait for one that the coordinator has begun. */
  void seated() {
    if (due) {
      due = false;
      try {
        classes.addAll(
            Files.readAllLines(
                Path.of(System.getProperty(CACHE_PROPERTY)).resolveSibling(CLASSES)));
        loop.after(STEP_MILLIS, this::step);
      } catch (IOException e) {
        LOG.warn("This seat will be slow at first if it comes to lead: {}", e.toString());
      }
    }
  }

  private void step() {
    for (int count = 0; count < CLASSES_PER_STEP && !classes.isEmpty(); count++) {
      try {
        Class.forName(classes.remove());
      } catch (ClassNotFoundException | LinkageError e) {
        LOG.debug("A class is left cold: {}", e.toString());
      }
    }
    if (classes.isEmpty()) {
      LOG.info("This seat has prepared the leader's code");
    } else {
      loop.after(STEP_MILLIS, this::step);
    }
  }
}
