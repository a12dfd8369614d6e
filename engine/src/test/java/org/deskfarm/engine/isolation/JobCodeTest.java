package org.deskfarm.engine.isolation;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.assertj.core.api.SoftAssertions;
import org.deskfarm.engine.JobJars;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JobCodeTest {
  /** Each line is a reach, and the body of a class that has it. */
  private static final String CASES =
      """
      INSTANCE static final Column A = Column.named("a"); static final long B = 3;
      INSTANCE static final java.util.regex.Pattern P = java.util.regex.Pattern.compile("a+");
      INSTANCE static final Set<String> STOP = Set.of("a", "the"); Map<String, Long> own;
      INSTANCE static final Comparator<String> C = Comparator.comparing(String::length);
      INSTANCE enum K { A, B } int f(K k) { assert k != null; switch (k) { case A: return 1; } return 0; }
      INSTANCE record P(int x) {} String f() { System.out.println(new P(1)); return "a" + new Random(); }
      INSTANCE long f(List<Long> l) throws Exception { Thread.sleep(1); return l.stream().count(); }
      INSTANCE static final double R = r(); static double r() { return Math.sqrt(2); }
      CLASSES static final double R = r(); static double r() { return Math.random(); }
      CLASSES static long total;
      CLASSES static final Map<String, Long> M = new HashMap<>();
      CLASSES static final long[] A = {0};
      CLASSES static final String[] A = {""};
      CLASSES static final List<String[]> A = List.<String[]>of(new String[1]);
      CLASSES static final Map<String, ?> A = Map.of("paid", new long[1]);
      CLASSES static final List A = List.of(new long[1]);
      CLASSES static final java.io.Serializable A = new long[1];
      CLASSES static final Runnable R = r(); static Runnable r() { var l = List.of(new long[1]); return () -> l.get(0)[0]++; }
      CLASSES static final java.util.regex.Matcher M = java.util.regex.Pattern.compile("").matcher("");
      CLASSES static final long SEED = System.nanoTime();
      CLASSES static final java.time.LocalDate TODAY = java.time.LocalDate.now();
      CLASSES enum K { A; long seen; } Object f() { return EnumSet.allOf(K.class); }
      CLASSES enum K { A; final List<String> seen = new ArrayList<>(); } Object f() { return K.A; }
      CLASSES interface I { List<String> L = new ArrayList<>(); } static class D implements I {} Object f() { return new D(); }
      CLASSES static class H { static int n; static void g() { n++; } } Runnable f() { return H::g; }
      CLASSES ThreadLocal<String> t = new ThreadLocal<>();
      WORKER Object f() throws Exception { return Files.readString(Path.of("a")); }
      WORKER Object f() throws Exception { return new java.io.PrintWriter("a"); }
      WORKER Object f() { return getClass().getResourceAsStream("a"); }
      WORKER Object f(List<Long> l) { return l.parallelStream().count(); }
      WORKER static class L extends ArrayList<Long> {} Object f(L l) { return l.parallelStream(); }
      WORKER static class T extends Thread {} void f() { new T().start(); }
      WORKER Object f() { return java.nio.ByteBuffer.allocateDirect(1); }
      WORKER void f() { System.exit(1); }
      PROCESS void f() { Locale.setDefault(Locale.GERMANY); }
      PROCESS void f() { SimpleTimeZone.setDefault(null); }
      PROCESS void f() { System.setProperty("a", "b"); }
      PROCESS void f() { System.loadLibrary("a"); }
      PROCESS void f() { Runtime.getRuntime().addShutdownHook(null); }
      PROCESS void f() { java.util.logging.Logger.getLogger("").setLevel(null); }
      PROCESS Object f() throws Exception { return new ProcessBuilder("a").start(); }
      PROCESS Object f() throws Exception { return java.sql.DriverManager.getConnection("a"); }
      PROCESS Object f() { return java.io.FileDescriptor.out; }
      PROCESS Object f(java.lang.reflect.Method m) throws Exception { return m.invoke(null); }
      PROCESS Object f(Class<?> c) throws Exception { return java.lang.invoke.MethodHandles.lookup().findStatic(c, "a", null); }
      PROCESS static class L extends ClassLoader {} Object f() { return new L(); }
      """;

  @Test
  void findsHowFarEachClassReaches(@TempDir Path folder) throws Exception {
    List<String[]> cases = CASES.lines().map(line -> line.split(" ", 2)).toList();
    var source =
        new StringBuilder(
            "import java.nio.file.*; import java.util.*; import org.deskfarm.api.*;"
                + " public class Jobs {}");
    for (int index = 0; index < cases.size(); index++) {
      source.append("\nclass C%d { %s }".formatted(index, cases.get(index)[1]));
    }
    var softly = new SoftAssertions();
    try (var code = new JobCode(List.of(JobJars.build(folder, source.toString())))) {
      for (int index = 0; index < cases.size(); index++) {
        Reach expected = Reach.valueOf(cases.get(index)[0]);
        String name = "C" + index;
        softly
            .assertThat(code.reachFrom(name))
            .as(cases.get(index)[1])
            .isEqualTo(expected == Reach.PROCESS ? Reach.WORKER : expected);
        if (expected.exceeds(Reach.CLASSES)) {
          softly.assertThat(code.reachOf(List.of(name))).as(name).isLessThanOrEqualTo(expected);
        }
        if (expected == Reach.PROCESS && !cases.get(index)[1].contains("class L")) {
          softly.assertThat(code.reachOf(List.of(name))).as(name).isEqualTo(expected);
        }
      }
      assertThat(code.reachOf(List.of("C" + (cases.size() - 1) + "$L"))).isEqualTo(Reach.PROCESS);
      assertThat(code.reachFrom("Missing")).isEqualTo(Reach.WORKER);
    }
    softly.assertAll();
  }
}
