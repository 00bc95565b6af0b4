package dev.deltaforge.faults.load;

import com.google.common.collect.Lists;
import dev.deltaforge.faults.history.Event.Sent;
import java.util.List;
import java.util.Random;
import java.util.function.Function;

/**
 * Sends each batch as several files, staged at any servers and accepted at any. After an unknown
 * outcome it offers the same receipts again, or cuts the batch anew, which must make no difference.
 */
final class Stager {
  private static final int MOST_FILES = 4;

  private final Calls calls;
  private final Function<String, Sent> batchNamed;
  private final String name;
  private final Random random;
  private Sent unanswered;
  private List<String> receipts = List.of();
  private int batches;

  Stager(Calls calls, Function<String, Sent> batchNamed, String name, long seed) {
    this.calls = calls;
    this.batchNamed = batchNamed;
    this.name = name;
    this.random = new Random(seed);
  }

  void step() {
    if (unanswered == null) {
      unanswered = calls.record(batchNamed.apply(nextId()));
      receipts = List.of();
    }
    finish();
  }

  /** Sends the batch whose outcome is still unknown, if there is one. */
  void finish() {
    if (unanswered == null) {
      return;
    }
    if (receipts.isEmpty() || random.nextBoolean()) {
      receipts = stage(unanswered.lines().lines().toList());
    }
    boolean duplicate = calls.accept(calls.anyServer(), unanswered, receipts).duplicate();
    unanswered = null;
    if (!duplicate && random.nextInt(8) == 0) {
      calls.acceptSpent(calls.anyServer(), nextId(), receipts);
    }
  }

  private List<String> stage(List<String> lines) {
    int linesInEach = Math.max(1, lines.size() / (1 + random.nextInt(MOST_FILES)));
    return Lists.partition(lines, linesInEach).stream()
        .map(file -> calls.stage(calls.anyServer(), String.join("\n", file)))
        .toList();
  }

  private String nextId() {
    return name + "-" + batches++;
  }
}
