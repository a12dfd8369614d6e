package org.deskfarm.engine.job;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URL;
import java.util.Collections;
import java.util.Enumeration;
import java.util.List;
import java.util.stream.Stream;
import org.deskfarm.api.Job;
import org.deskfarm.engine.TaskException;
import org.deskfarm.format.ObjectIds;
import org.jspecify.annotations.Nullable;

/**
 * Loads a job afresh from a test's class path, less deskfarm's own jar. As on a cluster, the job
 * sees the JDK, the api and its own libraries, and not those that deskfarm happens to use.
 */
final class LocalJobLoader extends ClassLoader {
  private static final String API = Job.class.getPackageName() + ".";

  /** A job that is nested in its test can't be linked without what the test itself uses. */
  private static final List<String> FOR_TESTS =
      Stream.of(LocalJob.class, TaskException.class, InvalidJobException.class)
          .map(Class::getName)
          .toList();

  /** One jar, except in deskfarm's own build. */
  private static final List<String> WITHHELD = List.of(root(LocalJob.class), root(ObjectIds.class));

  private final ClassLoader source;

  private LocalJobLoader(ClassLoader source) {
    super("job", ClassLoader.getPlatformClassLoader());
    this.source = source;
  }

  /** A job that is itself part of deskfarm keeps its loader. */
  static ClassLoader of(Class<? extends Job> job) {
    return WITHHELD.contains(root(job))
        ? job.getClassLoader()
        : new LocalJobLoader(job.getClassLoader());
  }

  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    URL file = findResource(name.replace('.', '/') + ".class");
    if (FOR_TESTS.contains(name) || (name.startsWith(API) && name.indexOf('.', API.length()) < 0)) {
      return LocalJob.class.getClassLoader().loadClass(name);
    } else if (file == null) {
      throw new ClassNotFoundException(name + "; a job has only the libraries in its own jar");
    }
    try (InputStream in = file.openStream()) {
      byte[] code = in.readAllBytes();
      return defineClass(name, code, 0, code.length);
    } catch (IOException e) {
      throw new ClassNotFoundException(name, e);
    }
  }

  @Override
  protected @Nullable URL findResource(String name) {
    Enumeration<URL> found = findResources(name);
    return found.hasMoreElements() ? found.nextElement() : null;
  }

  @Override
  protected Enumeration<URL> findResources(String name) {
    try {
      return Collections.enumeration(
          Collections.list(source.getResources(name)).stream()
              .filter(url -> WITHHELD.stream().noneMatch(url.toString()::startsWith))
              .toList());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The start of the URL of everything in a class's jar or folder. */
  private static String root(Class<?> type) {
    String file = type.getName().replace('.', '/') + ".class";
    String url = requireNonNull(type.getResource("/" + file)).toString();
    return url.substring(0, Math.max(0, url.length() - file.length()));
  }
}
