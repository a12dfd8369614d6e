package org.deskfarm.core.quorum.raft;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.lang.reflect.Method;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.deskfarm.core.quorum.log.FrozenRelease;
import org.deskfarm.format.wire.Reply;

/**
 * Turns a snapshot and the later records of an earlier release into a snapshot of that release.
 * Those records hold commands, whose meaning is whatever the code of the day made of them. So this
 * runs that very code, from a jar that never changes.
 */
final class Converter {
  private final Object coordinator;
  private final Method parse;
  private final Method apply;
  private final Method snapshot;
  private final Method changesForClient;
  private final Method commitsJob;

  Converter(FrozenRelease release, List<ByteString> start) {
    try {
      // These are the names of the day, and don't follow any renaming since.
      var frozen = new FrozenClasses("/converter/deskfarm-" + release.version + "-replay.jar");
      Class<?> machine = frozen.named("core.coordinator.Coordinator");
      Class<?> changes = frozen.named(release.clientChanges);
      Class<?> record = frozen.named("format.wire.LogRecord");
      Class<?> reply = frozen.named("format.wire.Reply");
      parse = record.getMethod("parseFrom", ByteString.class);
      apply = machine.getMethod("apply", record);
      snapshot = machine.getMethod("snapshot");
      changesForClient = changes.getDeclaredMethod("isOne", record, reply);
      changesForClient.setAccessible(true);
      commitsJob = changes.getDeclaredMethod("commitsJob", record, reply);
      commitsJob.setAccessible(true);
      // Only leading needs a loop.
      coordinator =
          machine.getConstructor(frozen.named("core.env.Loop")).newInstance(new Object[1]);
      machine.getMethod("restore", List.class).invoke(coordinator, start);
    } catch (IOException | ReflectiveOperationException e) {
      throw failure(e);
    }
  }

  /** Nobody waits for the reply to so old a record. */
  LoggedState.Effect apply(ByteString bytes) {
    try {
      Object record = parse.invoke(null, bytes);
      Object reply = apply.invoke(coordinator, record);
      return new LoggedState.Effect(
          Reply.getDefaultInstance(),
          (boolean) changesForClient.invoke(null, record, reply),
          (boolean) commitsJob.invoke(null, record, reply));
    } catch (ReflectiveOperationException e) {
      throw failure(e);
    }
  }

  List<ByteString> snapshot() {
    try {
      return ((List<?>) snapshot.invoke(coordinator)).stream().map(ByteString.class::cast).toList();
    } catch (ReflectiveOperationException e) {
      throw failure(e);
    }
  }

  private static IllegalStateException failure(Exception cause) {
    return new IllegalStateException("an earlier release's log can't be converted", cause);
  }

  /** Takes all of deskfarm's classes from the jar, and only libraries from this release. */
  private static final class FrozenClasses extends ClassLoader {
    private static final String OURS = "org.deskfarm.";

    private final Map<String, byte[]> files = new HashMap<>();

    FrozenClasses(String path) throws IOException {
      super(Converter.class.getClassLoader());
      try (var jar =
          new ZipInputStream(requireNonNull(Converter.class.getResourceAsStream(path)))) {
        for (ZipEntry entry = jar.getNextEntry(); entry != null; entry = jar.getNextEntry()) {
          files.put(entry.getName(), jar.readAllBytes());
        }
      }
    }

    Class<?> named(String name) throws ClassNotFoundException {
      return loadClass(OURS + name);
    }

    @Override
    protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
      if (!name.startsWith(OURS) || findLoadedClass(name) != null) {
        return super.loadClass(name, resolve);
      }
      byte[] bytes = files.remove(name.replace('.', '/') + ".class");
      if (bytes == null) {
        throw new ClassNotFoundException(name);
      }
      return defineClass(name, bytes, 0, bytes.length);
    }
  }
}
