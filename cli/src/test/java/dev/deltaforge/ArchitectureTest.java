package dev.deltaforge;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.PackageMatcher;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import dev.deltaforge.store.io.FolderStorage;
import dev.deltaforge.store.io.ObjectStore;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.log.CommitLog;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Holds the modules to the layers of docs/internals/architecture.md. */
class ArchitectureTest {
  private static final Map<String, List<String>> MAY_IMPORT =
      Map.ofEntries(
          entry("api", List.of()),
          entry("errors", List.of()),
          entry("guard", List.of("errors")),
          entry("zset", List.of("api", "errors")),
          entry("store", List.of("api", "errors", "guard", "zset", "protocol")),
          entry("store-hdfs", List.of("errors", "zset", "store")),
          entry("store-s3", List.of("errors", "protocol", "zset", "store")),
          entry("protocol", List.of("errors")),
          entry("engine", List.of("api", "errors", "guard", "zset", "store", "protocol")),
          entry("worker", List.of("api", "errors", "zset", "store", "protocol", "engine")),
          entry(
              "formats", List.of("api", "errors", "guard", "zset", "store", "protocol", "engine")),
          entry(
              "lifecycle",
              List.of("api", "errors", "guard", "zset", "store", "protocol", "engine", "formats")),
          entry(
              "spark",
              List.of(
                  "api",
                  "errors",
                  "guard",
                  "zset",
                  "store",
                  "protocol",
                  "engine",
                  "formats",
                  "lifecycle",
                  "worker")),
          entry("spark-standalone", List.of("spark")),
          entry("spark-yarn", List.of("spark")),
          entry("spark-kubernetes", List.of("spark")),
          entry("spark-shuffle", List.of("errors", "zset", "store", "spark")),
          entry(
              "testkit",
              List.of(
                  "api",
                  "errors",
                  "guard",
                  "zset",
                  "store",
                  "protocol",
                  "engine",
                  "formats",
                  "lifecycle")),
          entry(
              "connect",
              List.of("api", "errors", "zset", "store", "protocol", "engine", "formats", "client")),
          entry("connect-kafka", List.of("api", "errors", "protocol", "formats", "connect")),
          entry("connect-postgres", List.of("api", "errors", "protocol", "connect")),
          entry("connect-opensearch", List.of("api", "errors", "protocol", "connect")),
          entry(
              "connect-iceberg",
              List.of("api", "errors", "zset", "store", "protocol", "formats", "connect")),
          entry(
              "connect-delta",
              List.of("api", "errors", "zset", "store", "protocol", "formats", "connect")),
          entry("sql", List.of("api", "errors", "lifecycle")),
          entry("client", List.of("errors", "protocol")),
          entry(
              "server",
              List.of(
                  "api",
                  "errors",
                  "guard",
                  "zset",
                  "store",
                  "protocol",
                  "engine",
                  "formats",
                  "lifecycle",
                  "connect",
                  "client",
                  "worker")),
          entry("launcher", List.of("errors")),
          entry("examples", List.of("api")),
          entry("corpus", List.of()));

  private static final JavaClasses PRODUCT =
      new ClassFileImporter()
          .importPaths(modules().map(m -> Path.of("..", folderOf(m), "target/classes")).toList());

  @Test
  void theLayersNameOnlyModulesThatExist() {
    assertThat(modules())
        .allSatisfy(module -> assertThat(Path.of("..", folderOf(module), "pom.xml")).exists());
    assertThat(MAY_IMPORT.values())
        .allSatisfy(allowed -> assertThat(allowed).isSubsetOf(MAY_IMPORT.keySet()));
  }

  @Test
  void eachModuleImportsOnlyThoseAboveIt() {
    MAY_IMPORT.forEach(
        (module, allowed) ->
            noClasses()
                .that()
                .resideInAPackage(packageOf(module))
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(
                    modules()
                        .filter(other -> !other.equals(module) && !allowed.contains(other))
                        .map(ArchitectureTest::packageOf)
                        .toArray(String[]::new))
                // A partial build may lack a module that the command line does not need.
                .allowEmptyShould(!Files.exists(Path.of("..", folderOf(module), "target/classes")))
                .check(PRODUCT));
  }

  @Test
  void theApiNeedsOnlyTheJdk() {
    classes()
        .that()
        .resideInAPackage(packageOf("api"))
        .should()
        .onlyDependOnClassesThat()
        .resideInAnyPackage(packageOf("api"), "java..")
        .check(PRODUCT);
  }

  @Test
  void onlyTheSparkModulesKnowSparkAndNothingKnowsThem() {
    noClasses()
        .that()
        .resideOutsideOfPackages(
            packageOf("spark"),
            packageOf("spark-standalone"),
            packageOf("spark-yarn"),
            packageOf("spark-kubernetes"),
            packageOf("spark-shuffle"))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            "org.apache.spark..",
            packageOf("spark"),
            packageOf("spark-standalone"),
            packageOf("spark-yarn"),
            packageOf("spark-kubernetes"),
            packageOf("spark-shuffle"))
        .check(PRODUCT);
  }

  @Test
  void theEngineKnowsNothingOfHttp() {
    noClasses()
        .that()
        .resideInAnyPackage(
            packageOf("zset"),
            packageOf("store"),
            packageOf("engine"),
            packageOf("formats"),
            packageOf("lifecycle"))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("io.javalin..", "java.net.http..", "org.eclipse.jetty..")
        .check(PRODUCT);
  }

  /**
   * The interface is in {@code operator} itself, and its implementations are in the packages below.
   */
  @Test
  void theRunKnowsNoOperatorByName() {
    noClasses()
        .that()
        .resideInAnyPackage(existing("dev.deltaforge.engine.run"))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(existing("dev.deltaforge.engine.operator.*.."))
        .check(PRODUCT);
  }

  @Test
  void onlyThePlannerKnowsReducersJoinsAndHotKeys() {
    noClasses()
        .that()
        .resideOutsideOfPackages(existing("..engine.plan..", "..engine.operator.*.."))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            existing(
                "..engine.operator.reduce",
                "..engine.operator.join",
                "..engine.operator.topk",
                "..engine.operator.skew"))
        .check(PRODUCT);
  }

  /** A quarantined row's layout needs no rule, as its class is private to {@code input}. */
  @Test
  void onlyTheInputStoreKnowsHowRecordsAreKept() {
    noClasses()
        .that()
        .resideInAnyPackage(packageOf("engine"), packageOf("formats"), packageOf("lifecycle"))
        // The state lists its blob files, as it does its segments.
        .and()
        .resideOutsideOfPackages(
            existing("dev.deltaforge.engine.input", "dev.deltaforge.engine.state"))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(existing("dev.deltaforge.store.blob"))
        .check(PRODUCT);
    noClasses()
        .that()
        .resideInAnyPackage(
            existing(
                Stream.of(
                        "engine.operator",
                        "engine.run",
                        "engine.plan",
                        "engine.shuffle",
                        "engine.state",
                        "engine.compaction",
                        "lifecycle.rollback",
                        "engine.scan",
                        "formats.export")
                    .map(name -> "dev.deltaforge." + name + "..")
                    .toArray(String[]::new)))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(existing("dev.deltaforge.engine.schema"))
        .check(PRODUCT);
  }

  @Test
  void onlyTheListOfPhasesKnowsDeploymentsAndSignatures() {
    String[] known =
        existing("dev.deltaforge.lifecycle.deploy", "dev.deltaforge.lifecycle.backfill");
    noClasses()
        .that()
        .resideInAnyPackage(existing("dev.deltaforge.lifecycle.*.."))
        .and()
        .resideOutsideOfPackages(known)
        // A restore is no phase of a run.
        .and()
        .resideOutsideOfPackages(existing("dev.deltaforge.lifecycle.restore"))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(known)
        .check(PRODUCT);
  }

  /** A new operator then needs a rule and a line in the planner's list, and no other edit there. */
  @Test
  void thePlannerKnowsOperatorsOnlyThroughItsRules() {
    List<JavaClass> planner =
        Stream.of("Planner", "StepBuilder", "PlanNodes", "PlannedStep")
            .map(name -> PRODUCT.get("dev.deltaforge.engine.plan." + name))
            .toList();
    noClasses()
        .that(describe("make up the planner", planner::contains))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(existing("dev.deltaforge.engine.operator.*.."))
        .check(PRODUCT);
  }

  /** What computes on rows has only {@code FileIO}, so it can write files but never publish one. */
  @Test
  void onlyProvidersTheirLogsAndExportsToThemKnowOfFolders() {
    noClasses()
        .that()
        .resideOutsideOfPackages(
            "dev.deltaforge.store.io", "dev.deltaforge.store.log", "dev.deltaforge.hdfs")
        .and()
        .haveNameNotMatching(".*\\.(ExportFolder|ReservedSpace|StoreLogs)")
        .should()
        .dependOnClassesThat()
        .belongToAnyOf(FolderStorage.class)
        .check(PRODUCT);
  }

  @Test
  void fileAccessIsApartFromTheCommit() {
    noClasses()
        .that()
        .resideInAnyPackage(
            existing(
                Stream.of("operator", "plan", "shuffle", "input", "state", "compaction")
                    .map("dev.deltaforge.engine.%s.."::formatted)
                    .toArray(String[]::new)))
        .should()
        .dependOnClassesThat()
        .belongToAnyOf(Storage.class, ObjectStore.class, CommitLog.class)
        .check(PRODUCT);
    noClasses()
        .that()
        .resideOutsideOfPackage(packageOf("store"))
        .should()
        .dependOnClassesThat()
        .belongToAnyOf(CommitLog.class)
        .check(PRODUCT);
  }

  /**
   * It takes any other frame for the job's, and would interrupt a thread that is in a shared cache.
   */
  @Test
  void theWatchdogKnowsEveryModuleThatATaskRuns() throws ReflectiveOperationException {
    Field ours = Class.forName("dev.deltaforge.engine.watch.JobFrames").getDeclaredField("OURS");
    ours.setAccessible(true);
    assertThat((String[]) ours.get(null))
        .containsAll(
            MAY_IMPORT.get("spark").stream()
                .filter(module -> !module.equals("api"))
                .map("dev.deltaforge.%s."::formatted)
                .toList());
  }

  @Test
  void packagesHaveNoCycles() {
    slices().matching("dev.deltaforge.(**)").should().beFreeOfCycles().check(PRODUCT);
  }

  @Test
  void eachPackageSaysWhatItIsFor() {
    assertThat(PRODUCT.stream().map(JavaClass::getPackageName).distinct())
        .allSatisfy(name -> assertThat(Files.exists(descriptionOf(name))).as(name).isTrue());
  }

  /** After a rename, a rule would silently skip a pattern that matches no package. */
  private static String[] existing(String... patterns) {
    for (String pattern : patterns) {
      PackageMatcher matcher = PackageMatcher.of(pattern);
      assertThat(PRODUCT.stream().map(JavaClass::getPackageName).anyMatch(matcher::matches))
          .as("some package matches %s", pattern)
          .isTrue();
    }
    return patterns;
  }

  private static Path descriptionOf(String name) {
    String ofModule = "dev.deltaforge." + name.split("\\.")[2] + "..";
    String module = modules().filter(m -> packageOf(m).equals(ofModule)).findAny().orElseThrow();
    return Path.of(
        "..", folderOf(module), "src/main/java", name.replace('.', '/'), "package-info.java");
  }

  private static Stream<String> modules() {
    return Stream.concat(MAY_IMPORT.keySet().stream(), Stream.of("cli"));
  }

  private static String folderOf(String module) {
    return module
        .replaceFirst("^connect$", "connectors/core")
        .replaceFirst("^connect-", "connectors/")
        .replaceFirst("^store$", "storage/store")
        .replaceFirst("^store-", "storage/")
        .replaceFirst("^(spark|launcher|worker)", "cluster/$1");
  }

  private static String packageOf(String module) {
    return "dev.deltaforge." + module.replaceAll(".*-", "") + "..";
  }
}
