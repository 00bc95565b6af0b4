package dev.deltaforge.testkit.sample;

import java.util.Optional;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** A seeded search for a small example that shows a fault. */
public interface Search<E> {
  /** Bounds the time that shrinking takes. */
  int MOST_STEPS = 200;

  /** Returns a random example. */
  E draw(Random random);

  /** Returns what goes wrong with an example. */
  Optional<Fault> test(E example);

  /** Returns examples that are simpler than this one, the simplest first. */
  Stream<E> simpler(E example);

  /** Returns an example as its author would want to read it. */
  String show(E example);

  /** Throws an {@link AssertionError} with a shrunk example, if one of so many shows a fault. */
  default void run(long seed, int trials) {
    SplittableRandom seeds = new SplittableRandom(seed);
    for (int trial = 0; trial < trials; trial++) {
      Optional<Found<E>> found = attempt(draw(new Random(seeds.nextLong())));
      if (found.isPresent()) {
        Found<E> small = shrink(found.get());
        throw new AssertionError(
            "%s%nA small example, from seed %d:%n%s"
                .formatted(small.fault.description(), seed, show(small.example).indent(2)),
            small.fault.cause());
      }
    }
  }

  private Found<E> shrink(Found<E> first) {
    Found<E> best = first;
    for (int step = 0; step < MOST_STEPS; step++) {
      Optional<Found<E>> next =
          simpler(best.example)
              .flatMap(example -> attempt(example).stream())
              .filter(found -> found.fault.kind().equals(first.fault.kind()))
              .findFirst();
      if (next.isEmpty()) {
        break;
      }
      best = next.get();
    }
    return best;
  }

  private Optional<Found<E>> attempt(E example) {
    return test(example).map(fault -> new Found<>(example, fault));
  }

  /** An example, and the fault that it showed. */
  record Found<E>(E example, Fault fault) {}
}
