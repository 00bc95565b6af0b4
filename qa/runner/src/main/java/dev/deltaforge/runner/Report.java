package dev.deltaforge.runner;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Prints how each shard ended, and at last the totals. Thread-safe. */
final class Report {
  private static final int SHOWN_LINES = 80;
  private static final int SLOW_SECONDS = 10;

  private final List<Result> results = new ArrayList<>();

  synchronized void add(String name, Duration took, List<Result> ofShard, Path folder)
      throws IOException {
    results.addAll(ofShard);
    boolean failed = count(ofShard, Result.Kind.FAILED) > 0;
    System.out.printf("%-6s %4d s  %s%n", failed ? "FAILED" : "ok", took.toSeconds(), name);
    if (failed) {
      List<String> lines = lines(folder.resolve(Fork.FAILURES));
      if (lines.isEmpty()) {
        lines = lines(folder.resolve(Processes.LOG));
        lines = lines.subList(Math.max(0, lines.size() - SHOWN_LINES), lines.size());
      }
      lines.stream().limit(SHOWN_LINES).forEach(line -> System.out.printf("    %.400s%n", line));
      System.out.println("    The whole output is in " + folder);
    }
  }

  /** Returns no lines if a process ended before it made the file. */
  static List<String> lines(Path file) throws IOException {
    return Files.exists(file)
        ? new String(Files.readAllBytes(file), UTF_8).lines().toList()
        : List.of();
  }

  /** Writes how long the slower classes took, in the form of {@code qa/runner/seconds}. */
  synchronized void writeSeconds(Path file) throws IOException {
    Map<String, Long> byClass = new TreeMap<>();
    for (Result result : results) {
      result.className().ifPresent(name -> byClass.merge(name, result.seconds(), Long::sum));
    }
    byClass.values().removeIf(seconds -> seconds < SLOW_SECONDS);
    Files.write(
        file, byClass.keySet().stream().map(name -> name + " " + byClass.get(name)).toList());
  }

  /** Returns whether something passed and nothing failed. */
  synchronized boolean printTotals() {
    for (Result.Kind kind :
        List.of(Result.Kind.SKIPPED, Result.Kind.OPEN_BUG, Result.Kind.FAILED)) {
      results.stream()
          .filter(result -> result.kind() == kind)
          .forEach(result -> System.out.println(kind + " " + result.name()));
    }
    long passed = count(results, Result.Kind.PASSED);
    long failed = count(results, Result.Kind.FAILED);
    long skipped = count(results, Result.Kind.SKIPPED);
    System.out.printf("%d passed, %d failed, %d skipped%n", passed, failed, skipped);
    return passed > 0 && failed == 0;
  }

  private static long count(List<Result> results, Result.Kind kind) {
    return results.stream().filter(result -> result.kind() == kind).count();
  }
}
