package dev.deltaforge.runner;

import static org.junit.platform.engine.discovery.DiscoverySelectors.selectClasspathRoots;
import static org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder.request;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.platform.engine.TestExecutionResult;
import org.junit.platform.engine.TestTag;
import org.junit.platform.engine.discovery.DiscoverySelectors;
import org.junit.platform.engine.support.descriptor.MethodSource;
import org.junit.platform.launcher.TestExecutionListener;
import org.junit.platform.launcher.TestIdentifier;
import org.junit.platform.launcher.TestPlan;
import org.junit.platform.launcher.core.LauncherFactory;

/**
 * The main class of a test JVM, which has one module's class path and works in that module's
 * folder. It talks to the runner through files, since tests may close or replace standard output.
 */
public final class Fork {
  /** One {@link TestMethod} a line: {@code list} writes this file, and {@code run} reads it. */
  static final String TESTS = "tests";

  /** One {@link Result} a line. */
  static final String RESULTS = "results";

  /** The stack trace of each failure. */
  static final String FAILURES = "failures";

  private Fork() {}

  /** Takes {@code list} or {@code run}, and the folder of the files. */
  public static void main(String[] arguments) throws IOException {
    Path folder = Path.of(arguments[1]);
    if (arguments[0].equals("list")) {
      list(folder);
    } else {
      run(folder);
    }
    System.exit(0); // Tests may have left threads behind.
  }

  private static void list(Path folder) throws IOException {
    var classes = selectClasspathRoots(Set.of(Path.of("target/test-classes").toAbsolutePath()));
    TestPlan plan = LauncherFactory.create().discover(request().selectors(classes).build());
    List<String> lines =
        plan.getRoots().stream()
            .flatMap(root -> methodsUnder(root, plan))
            .map(method -> new TestMethod(method.getUniqueId(), tagsOf(method)).line())
            .toList();
    Files.write(folder.resolve(TESTS), lines);
  }

  private static Set<String> tagsOf(TestIdentifier test) {
    return test.getTags().stream().map(TestTag::getName).collect(Collectors.toSet());
  }

  private static Stream<TestIdentifier> methodsUnder(TestIdentifier node, TestPlan plan) {
    // The methods of a class with parameters appear only once it runs, so it counts as one method.
    return node.getSource().orElse(null) instanceof MethodSource
            || node.getUniqueIdObject().getLastSegment().getType().endsWith("class-template")
        ? Stream.of(node)
        : plan.getChildren(node).stream().flatMap(child -> methodsUnder(child, plan));
  }

  private static void run(Path folder) throws IOException {
    var selectors =
        Files.readAllLines(folder.resolve(TESTS)).stream()
            .map(line -> DiscoverySelectors.selectUniqueId(TestMethod.parse(line).id()))
            .toList();
    try (var results = new PrintWriter(Files.newBufferedWriter(folder.resolve(RESULTS)), true);
        var failures = new PrintWriter(Files.newOutputStream(folder.resolve(FAILURES)), true)) {
      LauncherFactory.create()
          .execute(request().selectors(selectors).build(), new Recorder(results, failures));
    }
  }

  private static final class Recorder implements TestExecutionListener {
    private final PrintWriter results;
    private final PrintWriter failures;
    private final Map<TestIdentifier, Instant> starts = new HashMap<>();
    private TestPlan plan;

    Recorder(PrintWriter results, PrintWriter failures) {
      this.results = results;
      this.failures = failures;
    }

    @Override
    public synchronized void testPlanExecutionStarted(TestPlan started) {
      plan = started;
    }

    @Override
    public synchronized void executionStarted(TestIdentifier node) {
      starts.put(node, Instant.now());
    }

    @Override
    public synchronized void executionSkipped(TestIdentifier node, String reason) {
      methodsUnder(node, plan).forEach(method -> record(Result.Kind.SKIPPED, method));
    }

    @Override
    public synchronized void executionFinished(TestIdentifier node, TestExecutionResult result) {
      switch (result.getStatus()) {
        case SUCCESSFUL -> record(node.isTest() ? Result.Kind.PASSED : Result.Kind.ENDED, node);
        case ABORTED -> {
          // JUnit Pioneer aborts with the failure as the cause. An assumption has no cause.
          if (node.isTest() && result.getThrowable().map(Throwable::getCause).isPresent()) {
            record(Result.Kind.OPEN_BUG, node);
          } else {
            executionSkipped(node, "an assumption does not hold");
          }
        }
        case FAILED -> {
          record(Result.Kind.FAILED, node);
          failures.println(node.getUniqueId() + " " + node.getDisplayName());
          result.getThrowable().ifPresent(cause -> cause.printStackTrace(failures));
        }
      }
    }

    private void record(Result.Kind kind, TestIdentifier node) {
      Instant now = Instant.now();
      long seconds = Duration.between(starts.getOrDefault(node, now), now).toSeconds();
      results.println(new Result(kind, seconds, node.getUniqueId()).line());
    }
  }
}
