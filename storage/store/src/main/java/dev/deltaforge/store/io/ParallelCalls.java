package dev.deltaforge.store.io;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Stream;

/** Makes many calls to a storage's server, {@code atOnce} at a time. */
public record ParallelCalls(Executor threads, int atOnce) {

  /** Returns each item's result, in order. If it throws, no call is under way any more. */
  public <T, R> List<R> each(List<T> items, Function<T, R> call) {
    if (items.size() < 2) {
      return items.stream().map(call).toList();
    }
    List<R> results = new ArrayList<>(Collections.nCopies(items.size(), null));
    AtomicInteger next = new AtomicInteger();
    Runnable caller =
        () -> {
          for (int i; (i = next.getAndIncrement()) < items.size(); ) {
            results.set(i, call.apply(items.get(i)));
          }
        };
    try {
      CompletableFuture.allOf(
              Stream.generate(() -> CompletableFuture.runAsync(caller, Daemons.orHere(threads)))
                  .limit(Math.min(atOnce, items.size()))
                  .toArray(CompletableFuture[]::new))
          .join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
    return results;
  }
}
