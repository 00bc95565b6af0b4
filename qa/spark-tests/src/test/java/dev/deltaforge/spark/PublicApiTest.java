package dev.deltaforge.spark;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaMethod;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import java.lang.reflect.AccessibleObject;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import scala.jdk.javaapi.CollectionConverters;
import scala.reflect.internal.Symbols.Symbol;
import scala.reflect.runtime.JavaUniverse;

/**
 * Holds the runner to Spark's public and developer API. Java sees {@code private[spark]} as public,
 * so this reads the modifiers that Scala recorded in Spark's classes.
 */
class PublicApiTest {
  /** Spark's documentation leaves these out, though their Java classes have to be public. */
  private static final String INTERNAL_PACKAGES =
      "org\\.apache\\.spark\\.(internal|network|unsafe|deploy|rpc|shuffle|memory|util\\.collection)\\..*";

  private static final JavaUniverse SCALA =
      (JavaUniverse) scala.reflect.runtime.package$.MODULE$.universe();

  @Test
  void theRunnerUsesNothingPrivateOfSpark() {
    assertThat(privateUsesIn("spark")).isEmpty();
  }

  @Test
  void theRunnerOpensNothingByReflection() {
    assertThat(classesOf("spark").stream().flatMap(type -> type.getAccessesFromSelf().stream()))
        .noneMatch(
            access ->
                access.getTargetOwner().isAssignableTo(AccessibleObject.class)
                    || access.getName().equals("privateLookupIn"));
  }

  @Test
  void theCheckSeesPrivateTypesObjectsMembersAndPackages() {
    assertThat(privateUsesIn("spark-shuffle"))
        .contains(
            "org.apache.spark.shuffle.sort.SortShuffleManager",
            "org.apache.spark.MapOutputTrackerMaster",
            "org.apache.spark.util.Utils",
            "org.apache.spark.SparkContext.env",
            "org.apache.spark.SparkEnv.unregisterShuffleFromAllManagers",
            "org.apache.spark.TaskContext.killTaskIfInterrupted",
            "org.apache.spark.network.client.TransportClient")
        .doesNotContain("org.apache.spark.SparkConf", "org.apache.spark.SparkEnv");
  }

  private static JavaClasses classesOf(String module) {
    JavaClasses classes =
        new ClassFileImporter().importPath(Path.of("../../cluster", module, "target/classes"));
    assertThat(classes).isNotEmpty();
    return classes;
  }

  private static Set<String> privateUsesIn(String module) {
    Set<String> found = new TreeSet<>();
    for (JavaClass own : classesOf(module)) {
      Set<JavaClass> types = new HashSet<>();
      own.getDirectDependenciesFromSelf().forEach(use -> types.add(use.getTargetClass()));
      for (var access : own.getCodeUnitAccessesFromSelf()) {
        var target = access.getTarget();
        addIfPrivate(target.getOwner(), target.getName(), target.getRawParameterTypes(), found);
        types.add(target.getRawReturnType());
      }
      for (JavaMethod perhapsOverriding : own.getMethods()) {
        addIfPrivate(
            own, perhapsOverriding.getName(), perhapsOverriding.getRawParameterTypes(), found);
      }
      types.stream()
          .map(JavaClass::getBaseComponentType)
          .filter(type -> isSparks(type) && isPrivate(type))
          .forEach(type -> found.add(type.getName()));
    }
    return found;
  }

  /** Looks for a private declaration of that method or constructor, also in the supertypes. */
  private static void addIfPrivate(
      JavaClass owner, String name, List<JavaClass> parameters, Set<String> found) {
    String signature =
        parameters.stream()
            .map(type -> type.isArray() ? "Array" : type.getSimpleName())
            .toList()
            .toString();
    for (JavaClass type :
        name.equals("<init>") ? Set.of(owner) : owner.getAllClassesSelfIsAssignableTo()) {
      if (isSparks(type)
          && symbolsOf(type)
              .flatMap(
                  symbol -> CollectionConverters.asJava(symbol.info().decls().toList()).stream())
              .filter(
                  method ->
                      method.isMethod() && method.nameString().equals(name) && isPrivate(method))
              .anyMatch(method -> signatureOf(method).equalsIgnoreCase(signature))) {
        found.add(type.getName() + "." + name);
      }
    }
  }

  private static String signatureOf(Symbol method) {
    return CollectionConverters.asJava(SCALA.transformedType(method).paramTypes()).stream()
        .map(type -> type.typeSymbol().nameString())
        .toList()
        .toString();
  }

  private static boolean isSparks(JavaClass type) {
    return type.getName().startsWith("org.apache.spark.");
  }

  private static boolean isPrivate(JavaClass type) {
    return type.getName().matches(INTERNAL_PACKAGES)
        || type.isAnnotatedWith("org.apache.spark.annotation.Private")
        || symbolsOf(type).findFirst().filter(PublicApiTest::isPrivate).isPresent();
  }

  private static boolean isPrivate(Symbol symbol) {
    return symbol.isPrivate() || symbol.hasAccessBoundary();
  }

  /** Returns the Scala class and its companion object, whose methods Java sees as static ones. */
  private static Stream<Symbol> symbolsOf(JavaClass type) {
    Symbol symbol =
        (Symbol)
            SCALA.runtimeMirror(PublicApiTest.class.getClassLoader()).classSymbol(type.reflect());
    return Stream.of(symbol, symbol.companionModule())
        .filter(Symbol::exists)
        .map(Symbol::initialize);
  }
}
