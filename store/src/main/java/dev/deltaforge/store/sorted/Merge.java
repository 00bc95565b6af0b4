package dev.deltaforge.store.sorted;

import java.util.ArrayList;
import java.util.List;

/**
 * The sum of cursors: equal rows add their weights, and rows that come to zero vanish.
 *
 * <p>A tree of losers, in which each node knows how many bytes its loser shares with the row that
 * beat it. Whoever shares more with the last row out is the smaller, so most matches are decided
 * without a look at the bytes.
 */
public class Merge extends Cursor {
  private static final int EXHAUSTED = -1;

  private Cursor[] sources = {};
  private int count;
  private int bound;

  // Node 0 holds the winner; the children of node n are 2n and 2n + 1; source s is leaf count + s.
  private int[] losers = new int[1];
  private int[] commons = {EXHAUSTED};

  protected Merge() {}

  /** Returns the sum of cursors that have not moved yet. */
  public static Merge of(List<? extends Cursor> cursors) {
    List<Cursor> started = new ArrayList<>();
    for (Cursor cursor : cursors) {
      if (cursor.next()) {
        started.add(cursor);
      }
    }
    Merge merge = new Merge();
    merge.start(started.toArray(Cursor[]::new), started.size(), 0);
    return merge;
  }

  /**
   * Starts on cursors that each stand on a row. Those rows agree in their first {@code prefix}
   * bytes, and the merge ends before the first row that does not.
   */
  protected final void start(Cursor[] standing, int howMany, int prefix) {
    sources = standing;
    count = howMany;
    bound = prefix;
    if (count > losers.length) {
      losers = new int[count];
      commons = new int[count];
    }
    commons[0] = EXHAUSTED;
    if (count > 0) {
      losers[0] = play(1);
      commons[0] = prefix;
      extend(0, sources[0].row, 0, prefix);
    }
  }

  @Override
  public final boolean next() {
    shared = Integer.MAX_VALUE;
    while (commons[0] >= bound) {
      Cursor first = sources[losers[0]];
      int common = commons[0];
      shared = Math.min(shared, common);
      extend(common, first.row, common, first.length - common);
      weight = 0;
      do {
        weight += first.weight;
        advance();
        first = sources[losers[0]];
      } while (commons[0] == length && first.length == length);
      if (weight != 0) {
        return true;
      }
    }
    return false;
  }

  /** Plays the first round of matches below {@code node}, and returns their winner. */
  private int play(int node) {
    if (node >= count) {
      return node - count;
    }
    int left = play(2 * node);
    return match(node, left, play(2 * node + 1), bound);
  }

  /** Moves the winner to its next row, which then climbs the tree. */
  private void advance() {
    int climber = losers[0];
    Cursor source = sources[climber];
    int common = source.next() ? source.shared : EXHAUSTED;
    for (int node = (count + climber) >> 1; node > 0; node >>= 1) {
      int rivalCommon = commons[node];
      if (rivalCommon > common) {
        int rival = losers[node];
        losers[node] = climber;
        commons[node] = common;
        climber = rival;
        common = rivalCommon;
      } else if (rivalCommon == common && common != EXHAUSTED) {
        climber = match(node, climber, losers[node], common);
      }
    }
    losers[0] = climber;
    commons[0] = common;
  }

  /** Leaves at {@code node} the loser of two rows that agree before {@code from}. */
  private int match(int node, int one, int other, int from) {
    Cursor a = sources[one];
    Cursor b = sources[other];
    int end = Math.min(a.length, b.length);
    int at = from;
    if (at < end && a.row[at] == b.row[at]) {
      at += common(a.row, at, end, b.row, at, end);
    }
    boolean oneWins = at == end ? a.length <= b.length : (a.row[at] & 0xFF) < (b.row[at] & 0xFF);
    losers[node] = oneWins ? other : one;
    commons[node] = at;
    return oneWins ? one : other;
  }
}
