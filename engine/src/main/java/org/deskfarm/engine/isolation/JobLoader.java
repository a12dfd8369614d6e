package org.deskfarm.engine.isolation;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.net.URLConnection;
import java.util.Collection;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.deskfarm.api.Job;
import org.jspecify.annotations.Nullable;

/** Sees the JDK, the api and the job's jars, so a job may bring its own version of any library. */
public final class JobLoader extends URLClassLoader {
  private static final String API = Job.class.getPackageName();

  /** The packages that a job's jar can't replace. */
  private static final Set<String> PROVIDED = provided();

  static {
    registerAsParallelCapable();
  }

  private final JobCode code;
  private final Queue<String> defined = new ConcurrentLinkedQueue<>();

  JobLoader(JobCode code, URL[] jars) {
    super("job", jars, ClassLoader.getPlatformClassLoader());
    this.code = code;
  }

  /** The names of the job's classes that have been loaded so far. */
  public Collection<String> defined() {
    return defined;
  }

  /** False if the classes that have been loaded so far have no way to. */
  public boolean mayStartVirtualThreads() {
    try {
      return code.reachOf(defined).exceeds(Reach.WORKER);
    } catch (IOException unreadable) {
      return true;
    }
  }

  /** Whether the class would come from the job's jars. The name may have slashes or dots. */
  public boolean brings(String className) {
    return !PROVIDED.contains(packageOf(className.replace('/', '.')))
        && findResource(className.replace('.', '/') + ".class") != null;
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    return packageOf(name).equals(API)
        ? Job.class.getClassLoader().loadClass(name)
        : super.loadClass(name, resolve);
  }

  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    Class<?> found = super.findClass(name);
    defined.add(name);
    return found;
  }

  /** The JDK's way shares one open jar among all loaders, and the first to close closes it. */
  @Override
  public @Nullable InputStream getResourceAsStream(String name) {
    URL found = getResource(name);
    if (found == null) {
      return null;
    }
    try {
      URLConnection connection = found.openConnection();
      connection.setUseCaches(false);
      return connection.getInputStream();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String packageOf(String className) {
    return className.substring(0, Math.max(0, className.lastIndexOf('.')));
  }

  private static Set<String> provided() {
    Set<String> packages = new HashSet<>(Set.of(API));
    for (Module module : ModuleLayer.boot().modules()) {
      packages.addAll(module.getPackages());
    }
    return packages;
  }
}
