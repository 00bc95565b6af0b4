package dev.deltaforge.corpus;

import java.util.Arrays;

/**
 * The state of one page, as the seeds of its parts. An edit replaces one seed, so that the rest of
 * the page stays as it was.
 */
final class Revision {
  /** Paragraphs, and links, whose positions are equal modulo this are edited together. */
  static final int EDITED_APART = 16;

  private static final double MEAN_PARAGRAPHS = 5;
  private static final double MEAN_LINKS = 10.8;

  private final long[] paragraphSeeds = new long[EDITED_APART];
  private final long[] linkSeeds = new long[EDITED_APART];
  private boolean live;
  private boolean isRestless;
  private int changedIn = -1;
  private long layoutSeed;
  private long invisibleSeed;
  private int paragraphs;
  private int links;
  private int firstLinks;

  /**
   * Applies one change. Of those to a live page, 10% are deaths, 16% rewrites, 20% invisible, 34%
   * edit the text and 20% the links.
   */
  void change(int step, long seed) {
    Dice dice = new Dice(seed);
    int roll = dice.below(100);
    // Else a link that is replaced by its like, once in millions, would leave the page as it was.
    touch(step, seed);
    if (!live || roll < 16) {
      rewrite(dice);
    } else if (roll < 26) {
      live = false;
    } else if (roll >= 80) {
      editLinks(dice);
    } else if (roll >= 46) {
      editText(dice);
    }
  }

  /** Gives the page noise of every kind, and perhaps an edit of one paragraph or link. */
  void refetch(int step, long seed, boolean isEdited) {
    Dice dice = new Dice(seed);
    touch(step, seed);
    isRestless = true;
    if (isEdited && dice.below(2) == 0) {
      editLinks(dice);
    } else if (isEdited) {
      editText(dice);
    }
  }

  /** Applies a change that no reader of the page would see. */
  void touch(int step, long seed) {
    changedIn = step;
    invisibleSeed = seed;
  }

  boolean isLive() {
    return live;
  }

  /** Returns whether its noise reaches into links and the tree, and not only attributes. */
  boolean isRestless() {
    return isRestless;
  }

  boolean changedIn(int step) {
    return changedIn == step;
  }

  int paragraphs() {
    return paragraphs;
  }

  int links() {
    return links;
  }

  /** Returns how many links were added since the last rewrite, less those that were dropped. */
  int addedLinks() {
    return links - firstLinks;
  }

  boolean isParagraphEdited(int position) {
    return paragraphSeeds[position % EDITED_APART] != 0;
  }

  boolean isLinkEdited(int position) {
    return linkSeeds[position % EDITED_APART] != 0;
  }

  Dice layout() {
    return new Dice(layoutSeed);
  }

  long invisible() {
    return invisibleSeed;
  }

  Dice paragraph(int position) {
    return new Dice(Dice.mix(layoutSeed ^ paragraphSeeds[position % EDITED_APART], position));
  }

  Dice link(int position) {
    return new Dice(Dice.mix(layoutSeed ^ linkSeeds[position % EDITED_APART], ~position));
  }

  private void rewrite(Dice dice) {
    live = true;
    layoutSeed = dice.next();
    invisibleSeed = dice.next();
    paragraphs = dice.heavyTailed(MEAN_PARAGRAPHS);
    links = dice.heavyTailed(MEAN_LINKS);
    firstLinks = links;
    Arrays.fill(paragraphSeeds, 0);
    Arrays.fill(linkSeeds, 0);
  }

  private void editText(Dice dice) {
    paragraphSeeds[dice.below(Math.min(paragraphs, EDITED_APART))] = dice.next();
  }

  /** Replaces a link, or adds or drops one, which changes the weight of all the others. */
  private void editLinks(Dice dice) {
    int roll = dice.below(4);
    if (roll == 0) {
      links++;
    } else if (roll == 1 && links > 1) {
      links--;
    } else {
      linkSeeds[dice.below(Math.min(links, EDITED_APART))] = dice.next();
    }
  }
}
