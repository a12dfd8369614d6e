package org.deskfarm;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaAccess.Predicates.targetOwner;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.nameMatching;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.ToIntFunction;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The shape of the code, checked on the compiled classes. */
class ArchitectureTest {
  private static final List<String> MODULES =
      List.of(
          "api",
          "format",
          "query",
          "sql",
          "core",
          "engine",
          "net",
          "transfer",
          "client",
          "peer",
          "examples",
          "lab",
          "cli");

  /** Each uses only those before it. So replicated state never uses the leader's code. */
  private static final List<String> CORE_PACKAGES =
      List.of(
          """
          env transfer quorum.log
          store.state jobs.state access.state quarantine.state
          quorum.client quorum.raft quorum.member quorum.recovery
          roster access.leader quarantine.leader
          store.placement store.repair store.tags store.leader
          jobs.time jobs.doubts jobs.cluster jobs.layout jobs.shuffle jobs.schedule jobs.leader
          coordinator node
          """
              .split("\\s+"));

  /** The same. So a reader obeys its plan, and can't reach a guess. */
  private static final List<String> INPUT_PACKAGES =
      List.of("bytes", "values", "parquet", "scan", "feed", "infer.totals", "infer");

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
    "query,    format",
    "sql,      format query",
    "core,     format query",
    "engine,   api format query sql",
    "net,      format core",
    "transfer, format core net",
    "client,   api format query sql core engine net transfer",
    "peer,     api format core engine net transfer",
    "lab,      api format query sql core engine net transfer client peer",
    "cli,      api format query sql core engine net transfer client peer lab examples"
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
  void coresPackagesUseOnlyThoseBelowThem() {
    assertUseOnlyEarlier("core", CORE_PACKAGES);
  }

  @Test
  void theSchedulerSeesOnlyTheShufflesInterfaces() {
    noClasses()
        .that()
        .resideInAnyPackage("..jobs.schedule", "..jobs.leader")
        .should()
        .dependOnClassesThat(
            resideInAPackage("..jobs.shuffle")
                .and(not(nameMatching(".*\\.(RunExchange|Homes)(\\$.*)?"))))
        .check(PRODUCT);
  }

  @Test
  void readersUseOnlyThePackagesBelowThem() {
    assertUseOnlyEarlier("engine.input", INPUT_PACKAGES);
  }

  @Test
  void onlyReplicatedStateSetsItsFields() {
    noClasses()
        .that()
        .resideOutsideOfPackage("..core..state")
        .should()
        .setFieldWhere(targetOwner(resideInAPackage("..core..state")))
        .check(PRODUCT);
  }

  /** A new way into the tree must settle rights in one of these two steps. */
  @Test
  void everyTreeGetsItsRightsInOneStep() {
    assertThat(callersOf("Inode", "draftedAs|ownedLike|sharedLike"))
        .containsOnly("Publication", "Inode");
    Set<String> settling = callersOf("Publication", "as.*");
    settling.add("Arrival");
    assertThat(callersOf("Namespace|TreeCursor", "attach"))
        .filteredOn(name -> !settling.contains(name))
        // These put back rights as they were stored, or name what has no bytes to read.
        .isSubsetOf(
            "Namespace",
            "RecoveredFolders",
            "TableMending",
            "LostMember",
            "MissingParts",
            "KeptStates");
  }

  private static Set<String> callersOf(String owners, String methods) {
    return PRODUCT.stream()
        .flatMap(type -> type.getCodeUnitAccessesFromSelf().stream())
        .filter(call -> call.getTargetOwner().getSimpleName().matches(owners))
        .filter(call -> call.getName().matches(methods))
        .map(call -> call.getOriginOwner().getSimpleName())
        .collect(Collectors.toCollection(TreeSet::new));
  }

  @Test
  void onlyTheQuorumSeesTheRaftLibrary() {
    noClasses()
        .that()
        .resideOutsideOfPackage("..quorum.raft")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("io.microraft..")
        .check(PRODUCT);
  }

  @Test
  void onlyTheSqlModuleSeesDuckDb() {
    noClasses()
        .that()
        .resideOutsideOfPackage(packageOf("sql"))
        .should()
        .dependOnClassesThat()
        .resideInAPackage("org.duckdb..")
        .check(PRODUCT);
  }

  @Test
  void noTwoClassesShareAName() {
    assertThat(PRODUCT)
        .filteredOn(type -> type.isTopLevelClass() && !type.getPackageName().endsWith(".wire"))
        .extracting(JavaClass::getSimpleName)
        .filteredOn(name -> !name.equals("package-info"))
        .doesNotHaveDuplicates();
  }

  @Test
  void coreOwnsNoThreadSocketFileClockOrDice() {
    noClasses()
        .that()
        .resideInAnyPackage(packageOf("core"), packageOf("query"))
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

  private static void assertUseOnlyEarlier(String top, List<String> packages) {
    ToIntFunction<JavaClass> layer =
        type -> packages.indexOf(type.getPackageName().replace("org.deskfarm." + top + ".", ""));
    assertThat(PRODUCT.that(resideInAPackage(packageOf(top))))
        .isNotEmpty()
        .allSatisfy(
            user -> {
              assertThat(layer.applyAsInt(user))
                  .as("the layer of %s", user.getName())
                  .isNotNegative();
              assertThat(user.getDirectDependenciesFromSelf())
                  .filteredOn(
                      use -> layer.applyAsInt(use.getTargetClass()) > layer.applyAsInt(user))
                  .isEmpty();
            });
  }

  private static String packageOf(String module) {
    return "org.deskfarm." + module + "..";
  }
}
