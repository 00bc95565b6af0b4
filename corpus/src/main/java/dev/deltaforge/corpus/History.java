package dev.deltaforge.corpus;

import java.time.Instant;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Tells what a list of loads did to any one page, by replaying the loads that visited it.
 *
 * <p>One address in eleven starts vacant. A change to a vacant address is a birth, and one change
 * in ten to a live page is its death, so the crawl keeps its size for ever.
 */
final class History {
  private static final int TICKS_A_DAY = 48;
  private static final long TICK_S = 30 * 60;
  private static final int EVERY_SLOT = -1;
  private static final Instant START = Instant.parse("2027-01-01T00:00:00Z");

  /** A load. A page's slot is its number modulo 48, and a tick visits one slot. */
  private record Step(int number, Load load, int slot, long key, double chance) {
    boolean visits(int pageSlot) {
      return slot == EVERY_SLOT || slot == pageSlot;
    }

    boolean changes(long page) {
      return Dice.fraction(Dice.mix(key, page)) < chance;
    }
  }

  private final long seed;
  private final long addresses;
  private final Step[] steps;
  private final Step[][] stepsBySlot = new Step[TICKS_A_DAY][];

  History(Corpus corpus) {
    seed = Dice.mix(corpus.seed(), 0);
    addresses = corpus.pages() + corpus.pages() / 10;
    steps = new Step[corpus.loads().size()];
    int ticks = 0;
    for (int i = 0; i < steps.length; i++) {
      Load load = corpus.loads().get(i);
      int slot = load.visitsOneSlot() ? ticks++ % TICKS_A_DAY : EVERY_SLOT;
      steps[i] = new Step(i + 1, load, slot, Dice.mix(~seed, i), chance(load));
    }
    IntStream.range(0, TICKS_A_DAY)
        .forEach(
            slot ->
                stepsBySlot[slot] =
                    Arrays.stream(steps).filter(step -> step.visits(slot)).toArray(Step[]::new));
  }

  /** Returns how many pages there can be, numbered from 0: the live ones and the vacant. */
  long addresses() {
    return addresses;
  }

  /** Returns whether the last load's batch has a line for the page, unless that stays vacant. */
  boolean lastLoadFetches(long page) {
    Step last = steps[steps.length - 1];
    return last.visits(slotOf(page)) && (last.load().repeatsUnchanged() || last.changes(page));
  }

  /** Returns the page as it is after all the loads. */
  Revision revisionOf(long page) {
    Revision revision = new Revision();
    if (page % 11 != 10) {
      revision.change(0, Dice.mix(seed, page));
    }
    for (Step step : stepsBySlot[slotOf(page)]) {
      if (step.changes(page)) {
        revision.change(step.number(), Dice.mix(~step.key(), page));
      } else if (step.load().renewsTokens() && revision.isLive()) {
        revision.touch(step.number(), Dice.mix(~step.key(), page));
      }
    }
    return revision;
  }

  /**
   * Returns a time in the half hour of the last load, so that no two fetches of a page share one.
   */
  Instant fetchTime(long page) {
    return START.plusSeconds(steps.length * TICK_S + page * TICK_S / addresses);
  }

  /**
   * Births count towards a small churn, as there are more addresses than pages; 100% spares none.
   */
  private static double chance(Load load) {
    double churn = load.percent() / 100;
    return churn / (1 + (1 - churn) / 10);
  }

  private static int slotOf(long page) {
    return (int) (page % TICKS_A_DAY);
  }
}
