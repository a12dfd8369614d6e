package org.deskfarm.engine.worker;

import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.deskfarm.api.Column;
import org.deskfarm.api.Serial;
import org.deskfarm.api.Text;
import org.deskfarm.format.wire.ShippedFile;

/** Sees the JDK, the api and the job's jars, so a job may bring its own version of any library. */
final class JobLoader extends URLClassLoader {
  private static final String API = Text.class.getPackageName() + ".";

  private final Queue<Class<?>> defined = new ConcurrentLinkedQueue<>();

  private JobLoader(URL[] jars) {
    super("job", jars, ClassLoader.getPlatformClassLoader());
  }

  /** Over the first shipped file, and any others that are jars. */
  static JobLoader over(Path folder, List<ShippedFile> files) throws IOException {
    List<URL> jars = new ArrayList<>();
    for (ShippedFile file : files) {
      if (jars.isEmpty() || file.getName().endsWith(".jar")) {
        jars.add(folder.resolve(file.getName()).toUri().toURL());
      }
    }
    return new JobLoader(jars.toArray(URL[]::new));
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    return name.startsWith(API)
        ? Text.class.getClassLoader().loadClass(name)
        : super.loadClass(name, resolve);
  }

  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    Class<?> found = super.findClass(name);
    defined.add(found);
    return found;
  }

  /** False if every static field of the classes loaded so far is plainly a constant. */
  boolean mayHoldState() {
    try {
      return !defined.stream()
          .flatMap(type -> Arrays.stream(type.getDeclaredFields()))
          .filter(field -> Modifier.isStatic(field.getModifiers()) && !field.isSynthetic())
          .allMatch(JobLoader::isConstant);
    } catch (LinkageError fieldOfAMissingType) {
      return true;
    }
  }

  private static boolean isConstant(Field field) {
    Class<?> type = field.getType();
    return Modifier.isFinal(field.getModifiers())
        && (type.isPrimitive()
            || type == String.class
            || type == Column.class
            || type == Serial.class);
  }
}
