package dev.deltaforge.server.http;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * How many threads Linux lets this process and its worker start: by {@code ulimit -u}, systemd's
 * {@code TasksMax} or a container's limit. If requests took them all, no run could start one.
 */
public final class ThreadLimit {
  private static final Pattern OF_THE_USER = Pattern.compile("Max processes +([0-9]{1,9}) .*");
  private static final Pattern GROUP = Pattern.compile("[0-9]+:(?:pids)?:/(.*)");
  private static final Pattern OF_A_GROUP = Pattern.compile("([0-9]{1,9})");

  private static final int FOR_OTHER_WORK = 128;
  private static final int FOR_EACH_CORE = 6;
  private static final int LEAST = 96;

  /** Twice what a request takes, with its thread's buffers and its connection. */
  private static final int HEAP_FOR_EACH = 64 << 10;

  private ThreadLimit() {}

  /** Returns how many threads requests may take, within that limit and the heap. */
  public static int forRequests() {
    Runtime own = Runtime.getRuntime();
    return forRequests(under(Path.of("/")), own.availableProcessors(), own.maxMemory());
  }

  static int forRequests(int allowed, int cores, long heap) {
    int left = allowed - FOR_OTHER_WORK - FOR_EACH_CORE * cores;
    return (int) Math.max(LEAST, Math.min(left, heap / HEAP_FOR_EACH));
  }

  static int under(Path root) {
    List<String> limits = new ArrayList<>(matches(OF_THE_USER, root.resolve("proc/self/limits")));
    for (Path top : List.of(root.resolve("sys/fs/cgroup"), root.resolve("sys/fs/cgroup/pids"))) {
      for (String group : matches(GROUP, root.resolve("proc/self/cgroup"))) {
        Stream.iterate(top.resolve(group).normalize(), it -> it.startsWith(top), Path::getParent)
            .forEach(it -> limits.addAll(matches(OF_A_GROUP, it.resolve("pids.max"))));
      }
    }
    return limits.stream().mapToInt(Integer::parseInt).min().orElse(Integer.MAX_VALUE);
  }

  private static List<String> matches(Pattern line, Path file) {
    try {
      return Files.readAllLines(file).stream()
          .map(line::matcher)
          .filter(it -> it.matches())
          .map(it -> it.group(1))
          .toList();
    } catch (IOException noSuchLimit) {
      return List.of();
    }
  }
}
