package dev.deltaforge.runner;

import dev.deltaforge.runner.WorkQueue.Work;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * What {@code qa/test} starts once Maven has packaged everything. It lists every test method,
 * divides the methods into shards, runs those from one queue, and checks that each method ran.
 */
public final class Main {
  /** An integration test starts servers or a cluster, and waits for real timeouts. */
  private static final int INTEGRATION_CORES = 3;

  private final Path root = Path.of("").toAbsolutePath();
  private final Processes processes = new Processes(root);
  private final Report report = new Report();
  private final List<String> patterns = new ArrayList<>();
  private final List<String> commands = new ArrayList<>();
  private int cores = Runtime.getRuntime().availableProcessors();
  private boolean withLong;
  private boolean canIsolate;

  private Main(Iterator<String> words) {
    while (words.hasNext()) {
      String word = words.next();
      switch (word) {
        case "--long" -> withLong = true;
        case "--cores" -> cores = Integer.parseInt(words.next());
        case "--also" -> commands.add(words.next());
        default -> patterns.add(word);
      }
    }
  }

  public static void main(String[] arguments) throws Exception {
    try {
      System.exit(new Main(List.of(arguments).iterator()).run() ? 0 : 1);
    } catch (IllegalArgumentException e) {
      System.err.println(e.getMessage());
      System.exit(2);
    }
  }

  private boolean run() throws Exception {
    canIsolate = processes.canIsolate();
    List<Work> queue = new ArrayList<>();
    for (String command : commands) {
      queue.add(new Work(Integer.MAX_VALUE, INTEGRATION_CORES, false, () -> runCommand(command)));
    }
    for (Shard shard : shards()) {
      // Clusters that share a network could take each other's ports.
      boolean exclusive = shard.suite().serial() && !isIsolated(shard);
      int wanted = shard.suite().integration() ? INTEGRATION_CORES : 1;
      queue.add(new Work(shard.seconds(), wanted, exclusive, () -> runShard(shard)));
    }
    System.out.printf("Running %d shards on %d cores.%n", queue.size(), cores);
    WorkQueue.run(queue, cores);
    report.writeSeconds(root.resolve("target/tests/seconds"));
    return report.printTotals();
  }

  private List<Shard> shards() throws Exception {
    List<Suite> suites = Suite.readAll(root.resolve("target/tests/effective-pom.xml"));
    Map<Path, List<TestMethod>> byModule = new ConcurrentHashMap<>();
    WorkQueue.run(
        suites.stream()
            .filter(suite -> !suite.integration())
            .map(suite -> new Work(1, 1, false, () -> byModule.put(suite.module(), list(suite))))
            .toList(),
        cores);
    Map<String, Integer> seconds = new HashMap<>();
    for (String line : Files.readAllLines(root.resolve("qa/runner/seconds"))) {
      seconds.put(line.split(" ")[0], Integer.valueOf(line.split(" ")[1]));
    }
    List<Shard> shards = new ArrayList<>();
    List<String> unmatched = new ArrayList<>(patterns);
    for (Suite suite : suites) {
      List<TestMethod> chosen =
          byModule.get(suite.module()).stream()
              .filter(suite::includes)
              .filter(this::isChosen)
              .toList();
      unmatched.removeIf(pattern -> chosen.stream().anyMatch(method -> method.matches(pattern)));
      shards.addAll(Shard.divide(suite, chosen, seconds));
    }
    if (!unmatched.isEmpty()) {
      throw new IllegalArgumentException(
          "No test class matches %s. A class with the tag \"long\" needs --long."
              .formatted(unmatched));
    }
    return shards;
  }

  private boolean isChosen(TestMethod method) {
    return (withLong || !method.tags().contains("long"))
        && (patterns.isEmpty() || patterns.stream().anyMatch(method::matches));
  }

  private boolean isIsolated(Shard shard) {
    return canIsolate && !shard.hasTag("online");
  }

  private List<TestMethod> list(Suite suite) throws IOException, InterruptedException {
    Path folder = processes.newFolder();
    if (Processes.run(Processes.fork(suite, "list", folder), suite.module(), folder) != 0) {
      throw new IOException(
          "Cannot list the tests of %s:%n%s"
              .formatted(suite.module(), Files.readString(folder.resolve(Processes.LOG))));
    }
    List<TestMethod> methods =
        Files.readAllLines(folder.resolve(Fork.TESTS)).stream().map(TestMethod::parse).toList();
    suite.requireAllClasses(methods);
    return methods;
  }

  private Void runShard(Shard shard) throws IOException, InterruptedException {
    Instant start = Instant.now();
    Path folder = processes.newFolder();
    Files.write(
        folder.resolve(Fork.TESTS), shard.methods().stream().map(TestMethod::line).toList());
    List<String> java = Processes.fork(shard.suite(), "run", folder);
    int code =
        Processes.run(
            isIsolated(shard) ? processes.isolated(java) : java, shard.suite().module(), folder);
    List<Result> reported =
        Report.lines(folder.resolve(Fork.RESULTS)).stream().map(Result::parse).toList();
    List<Result> results = new ArrayList<>(Result.completed(reported, shard.methods()));
    if (code != 0) {
      results.add(Result.failure(shard.name() + " exited with " + code));
    }
    report.add(shard.name(), Duration.between(start, Instant.now()), results, folder);
    return null;
  }

  private Void runCommand(String command) throws IOException, InterruptedException {
    Instant start = Instant.now();
    Path folder = processes.newFolder();
    boolean passed = Processes.run(List.of("bash", "-c", command), root, folder) == 0;
    List<Result> results = passed ? List.of() : List.of(Result.failure(command));
    report.add(command, Duration.between(start, Instant.now()), results, folder);
    return null;
  }
}
