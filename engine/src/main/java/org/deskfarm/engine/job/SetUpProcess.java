package org.deskfarm.engine.job;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.Serializable;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.deskfarm.engine.isolation.JobCode;
import org.deskfarm.engine.isolation.TaskJvm;
import org.deskfarm.engine.process.Folders;
import org.deskfarm.engine.process.ProcessTree;
import org.deskfarm.format.Digests;
import org.jspecify.annotations.Nullable;

/** Sets a job up at submit in a JVM of its own, which is started as a task's is. */
public final class SetUpProcess {
  private static final String JAR = "job.jar";
  private static final String ANSWER = "answer";

  private record Question(String className, Map<String, String> parameters)
      implements Serializable {}

  private record Asked(ByteString jarDigest, Question question) {}

  /** A set-up may read the clock, so its answer is good for little longer than it takes. */
  private static final long FRESH_NANOS = 1_000_000_000;

  private static final Map<Asked, Recent> RECENT = new ConcurrentHashMap<>();

  /** More JVMs than cores only delay each other, until no submit of a burst gets through. */
  private static final Semaphore TURNS =
      new Semaphore(Runtime.getRuntime().availableProcessors(), true);

  /** Those who ask while it is being found wait for that answer. */
  private static final class Recent {
    private volatile @Nullable JobShape shape;
    private volatile long nanos;

    boolean isStale(long now) {
      return shape != null && now - nanos > FRESH_NANOS;
    }

    synchronized JobShape get(Path jar, Question question) throws IOException, InvalidJobException {
      JobShape known = shape;
      if (known == null) {
        known = shape(jar, question.className, question.parameters, JobInspector.Provider.NOTHING);
        nanos = System.nanoTime();
        shape = known;
      }
      return known;
    }
  }

  private SetUpProcess() {}

  /** For code that can't look at files: a burst of equal submits starts one JVM. */
  static JobShape recentShape(Path jar, String className, Map<String, String> parameters)
      throws IOException, InvalidJobException {
    var digest = ByteString.copyFrom(Digests.sha256().digest(Files.readAllBytes(jar)));
    var asked = new Asked(digest, new Question(className, Map.copyOf(parameters)));
    RECENT.values().removeIf(each -> each.isStale(System.nanoTime()));
    try {
      return RECENT.computeIfAbsent(asked, _ -> new Recent()).get(jar, asked.question);
    } catch (IOException | InvalidJobException e) {
      RECENT.remove(asked);
      throw e;
    }
  }

  static JobShape shape(
      Path jar, String className, Map<String, String> parameters, JobInspector.Provider files)
      throws IOException, InvalidJobException {
    Path folder = Files.createTempDirectory("deskfarm-set-up-");
    try {
      Path working = Files.createDirectory(TaskJvm.workingFolder(folder));
      Files.copy(jar, working.resolve(JAR));
      files.provide(working);
      int status;
      TURNS.acquireUninterruptibly();
      try {
        status = ask(folder, new Question(className, Map.copyOf(parameters)));
      } finally {
        TURNS.release();
      }
      if (!Files.exists(folder.resolve(ANSWER))) {
        throw new InvalidJobException(
            "Setting up %s ended its process with status %d: it called System.exit or crashed."
                .formatted(className, status),
            null);
      }
      try (var in = new ObjectInputStream(Files.newInputStream(folder.resolve(ANSWER)))) {
        Object answer = in.readObject();
        if (answer instanceof JobShape shape) {
          return shape;
        }
        throw new InvalidJobException(answer.toString(), null);
      } catch (ClassNotFoundException e) {
        throw new IllegalStateException("Both JVMs have the same classes", e);
      }
    } finally {
      Folders.delete(folder);
    }
  }

  /** Returns the exit status. What the job prints goes to this process's standard error. */
  private static int ask(Path folder, Question question) throws IOException {
    Path printed = folder.resolve("printed");
    Process process =
        TaskJvm.of(folder, List.of(), SetUpProcess.class).redirectOutput(printed.toFile()).start();
    try {
      try (var out = new ObjectOutputStream(process.getOutputStream())) {
        out.writeObject(question);
      }
      int status = process.onExit().join().exitValue();
      Files.copy(printed, System.err);
      return status;
    } finally {
      ProcessTree.kill(process.toHandle());
    }
  }

  public static void main(String[] arguments) throws IOException, ClassNotFoundException {
    var question = (Question) new ObjectInputStream(System.in).readObject();
    Path working = Path.of("").toAbsolutePath();
    List<Path> jars;
    try (Stream<Path> files = Files.list(working)) {
      Stream<Path> others = files.filter(file -> file.toString().endsWith(".jar")).sorted();
      jars = Stream.concat(Stream.of(working.resolve(JAR)), others).distinct().toList();
    }
    ClassLoader loader = new JobCode(jars).newLoader();
    Thread.currentThread().setContextClassLoader(loader);
    Serializable answer;
    try {
      answer = JobInspector.shape(loader, question.className(), question.parameters());
    } catch (InvalidJobException | RuntimeException | Error e) {
      answer = e instanceof InvalidJobException ? e.getMessage() : "Setting the job up threw " + e;
    }
    try (var out = new ObjectOutputStream(Files.newOutputStream(working.resolveSibling(ANSWER)))) {
      out.writeObject(answer);
    }
    // The job's threads and programs end here, as they do with a task.
    ProcessTree.killDescendants();
    Runtime.getRuntime().halt(0);
  }
}
