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
  private static final int TICKS_A_DAY = Load.MOST_TICKS_A_DAY;
  private static final long TICK_S = 30 * 60;
  private static final double STATIC_PAGES = 0.25;
  private static final Instant START = Instant.parse("2027-01-01T00:00:00Z");

  /** A load. A page's slot is its number modulo 48, and a tick visits the next slots. */
  private record Step(int number, Load load, int firstSlot, long key, double chance) {
    boolean visits(int pageSlot) {
      return Math.floorMod(pageSlot - firstSlot, TICKS_A_DAY) < load.slots();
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
    int slot = 0;
    for (int i = 0; i < steps.length; i++) {
      Load load = corpus.loads().get(i);
      steps[i] = new Step(i + 1, load, slot, Dice.mix(~seed, i), chance(load));
      slot = (slot + load.slots()) % TICKS_A_DAY;
    }
    IntStream.range(0, TICKS_A_DAY)
        .forEach(
            each ->
                stepsBySlot[each] =
                    Arrays.stream(steps).filter(step -> step.visits(each)).toArray(Step[]::new));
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
      if (step.load().kind() == Load.Kind.REALISTIC) {
        refetch(step, page, revision);
      } else if (step.changes(page)) {
        revision.change(step.number(), Dice.mix(~step.key(), page));
      } else if (step.load().renewsTokens() && revision.isLive()) {
        revision.touch(step.number(), Dice.mix(~step.key(), page));
      }
    }
    return revision;
  }

  /** The same pages are static every day, and no page is born or dies. */
  private void refetch(Step step, long page, Revision revision) {
    if (revision.isLive() && Dice.fraction(Dice.mix(~seed, ~page)) >= STATIC_PAGES) {
      revision.refetch(step.number(), Dice.mix(~step.key(), page), step.changes(page));
    }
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
    return load.kind() == Load.Kind.REALISTIC
        ? churn / (1 - STATIC_PAGES)
        : churn / (1 + (1 - churn) / 10);
  }

  private static int slotOf(long page) {
    return (int) (page % TICKS_A_DAY);
  }
}
