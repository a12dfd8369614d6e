package org.deskfarm;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The shape of the code, checked on the compiled classes. */
class ArchitectureTest {
  private static final List<String> MODULES =
      List.of(
          "api",
          "format",
          "core",
          "engine",
          "net",
          "transfer",
          "client",
          "peer",
          "examples",
          "lab",
          "cli");

  private static final JavaClasses PRODUCT =
      new ClassFileImporter()
          .importPaths(
              MODULES.stream().map(name -> Path.of("..", name, "target", "classes")).toList());

  /** Whatever would make two runs of the simulator differ, or let core wait for the world. */
  private static final Pattern IMPURE =
      Pattern.compile(
          """
          java\\.lang\\.(Thread|Process|Runtime\\.).*
          | java\\.lang\\.System\\.(?!arraycopy).*
          | java\\.lang\\.(Strict)?Math\\.random.*
          | java\\.(net|nio\\.file|nio\\.channels)\\..*
          | java\\.io\\.(File|RandomAccessFile).*
          | java\\.time\\.(Clock\\..*|.*\\.now\\(.*)
          | java\\.security\\.SecureRandom.*
          | java\\.util\\.(Timer|Date|IdentityHashMap|WeakHashMap|UUID\\.random).*
          | java\\.util\\.(Splittable)?Random\\.<init>\\(\\)
          | java\\.util\\.random\\.RandomGenerator\\.(of|getDefault).*
          | java\\.util\\.Collections\\.shuffle\\(java\\.util\\.List\\)
          | java\\.util\\.concurrent\\.(Executors|.*Thread.*|ForkJoin.*|locks|.*Async\\().*
          | java\\.util\\..*\\.parallel(Stream|Sort)?\\(.*
          """,
          Pattern.COMMENTS);

  @ParameterizedTest
  @CsvSource({
    "api,      ''",
    "format,   ''",
    "examples, api",
    "core,     format",
    "engine,   api format",
    "net,      format core",
    "transfer, format core net",
    "client,   api format core engine net transfer",
    "peer,     api format core engine net transfer",
    "lab,      api format core engine net transfer client peer",
    "cli,      api format core engine net transfer client peer lab examples"
  })
  void dependenciesPointOneWay(String module, String allowed) {
    List<String> usable = Arrays.asList((module + " " + allowed).split(" "));
    noClasses()
        .that()
        .resideInAPackage(packageOf(module))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            MODULES.stream()
                .filter(other -> !usable.contains(other))
                .map(ArchitectureTest::packageOf)
                .toArray(String[]::new))
        .allowEmptyShould(true)
        .check(PRODUCT);
  }

  @Test
  void coreOwnsNoThreadSocketFileClockOrDice() {
    noClasses()
        .that()
        .resideInAPackage(packageOf("core"))
        .should()
        .accessTargetWhere(
            describe(
                "it is a thread, socket, file, clock or source of randomness",
                (JavaAccess<?> access) ->
                    IMPURE.matcher(access.getTarget().getFullName()).matches()))
        .check(PRODUCT);
  }

  @Test
  void onlyTheAuthorityLoadsBouncyCastle() {
    noClasses()
        .that()
        .haveNameNotMatching("org.deskfarm.net.Authority(\\$.*)?")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("org.bouncycastle..")
        .check(PRODUCT);
  }

  private static String packageOf(String module) {
    return "org.deskfarm." + module + "..";
  }
}
