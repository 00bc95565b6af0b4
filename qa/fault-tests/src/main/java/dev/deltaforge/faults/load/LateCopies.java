package dev.deltaforge.faults.load;

import dev.deltaforge.faults.product.Http.Answer;
import dev.deltaforge.faults.strike.Cure;
import dev.deltaforge.faults.strike.Missed;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/**
 * Copies of requests, as a proxy or a frozen server's socket may hold them. Of each kind it keeps
 * the first, and others whose ages about double, so rare requests and old ones are among them.
 * Thread-safe.
 */
final class LateCopies {
  private static final int SENDERS = 8;
  private static final long PAUSE_MILLIS = 10;

  private final Map<String, Integer> counts = new HashMap<>();
  private final Map<Slot, Supplier<Answer>> copies = new HashMap<>();

  private record Slot(String kind, int age) {}

  /** Requests are of one kind if they differ only in numbers, and got the same status. */
  synchronized void keep(String request, int status, Supplier<Answer> sendAgain) {
    String kind = request.replaceAll("[0-9a-f]*\\d[0-9a-f]*", "") + " " + status;
    int earlier = counts.merge(kind, 1, Integer::sum) - 1;
    copies.put(new Slot(kind, Integer.numberOfTrailingZeros(earlier)), sendAgain);
  }

  /** Sends each copy once, in any order, until it is cured. No client hears the answers. */
  synchronized Cure deliver(Random random) {
    List<Supplier<Answer>> shuffled = new ArrayList<>(copies.values());
    Collections.shuffle(shuffled, random);
    Queue<Supplier<Answer>> left = new ConcurrentLinkedQueue<>(shuffled);
    var wasServed = new AtomicBoolean();
    var senders = new ClientGroup();
    for (int i = 0; i < SENDERS; i++) {
      senders.start(
          PAUSE_MILLIS,
          () -> {
            Supplier<Answer> copy = left.poll();
            if (copy != null && copy.get().isOk()) {
              wasServed.set(true);
            }
          });
    }
    return () -> {
      senders.stop();
      Missed.unless(wasServed.get(), "no copy was served");
    };
  }
}
