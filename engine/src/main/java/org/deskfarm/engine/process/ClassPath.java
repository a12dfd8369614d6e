package org.deskfarm.engine.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.net.URL;
import java.net.URLDecoder;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** This JVM's class path. */
public final class ClassPath {
  private ClassPath() {}

  /** For a child JVM that starts in another folder. */
  public static String absolute() {
    Stream<File> given =
        Pattern.compile(File.pathSeparator)
            .splitAsStream(System.getProperty("java.class.path"))
            .map(File::new);
    return Stream.concat(loadedApart(), given)
        .map(File::getAbsolutePath)
        .collect(Collectors.joining(File.pathSeparator));
  }

  /** Our jar, if a program such as a build tool has loaded it by a loader of its own. */
  private static Stream<File> loadedApart() {
    if (ClassLoader.getSystemClassLoader().equals(ClassPath.class.getClassLoader())) {
      return Stream.empty();
    }
    URL jar = ClassPath.class.getProtectionDomain().getCodeSource().getLocation();
    return jar.getProtocol().equals("file")
        ? Stream.of(new File(URLDecoder.decode(jar.getPath().replace("+", "%2B"), UTF_8)))
        : Stream.empty();
  }
}
