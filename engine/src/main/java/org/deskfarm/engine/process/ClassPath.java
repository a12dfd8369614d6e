package org.deskfarm.engine.process;

import java.io.File;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** This JVM's class path. */
public final class ClassPath {
  private ClassPath() {}

  /** For a child JVM that starts in another folder. */
  public static String absolute() {
    return Pattern.compile(File.pathSeparator)
        .splitAsStream(System.getProperty("java.class.path"))
        .map(entry -> new File(entry).getAbsolutePath())
        .collect(Collectors.joining(File.pathSeparator));
  }
}
