package dev.deltaforge.api.codec;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * Gives a set or a map its one encoding, in whatever order its entries came. The caller writes true
 * before each entry, as for a list, and this class sorts them, removes repeats and writes the final
 * false. The engine uses this class, and jobs do not need it.
 */
public final class Entries {
  private static final Shape NO_VALUE = new Shape.Struct(List.of());
  private static final int RUN = 1 << 14;

  /** Where an entry lies, with the flag before it. */
  private record Span(int start, int keyEnd, int end) {
    int compareKeys(Span other, byte[] bytes) {
      return Arrays.compareUnsigned(bytes, start, keyEnd, bytes, other.start, other.keyEnd);
    }

    boolean sameAs(Span other, byte[] bytes) {
      return Arrays.equals(bytes, start, end, bytes, other.start, other.end);
    }
  }

  private final Shape key;
  private final Shape value;
  private final byte[] bytes;
  private final RowWriter out;
  private final RowReader in = new RowReader();
  private boolean agree = true;

  private Entries(Shape key, Shape value, byte[] bytes, RowWriter out) {
    this.key = key;
    this.value = value;
    this.bytes = bytes;
    this.out = out;
  }

  /** Ends the set whose elements {@code out} has from {@code start} on. */
  public static void endSet(Shape.SetOf set, RowWriter out, int start) {
    end(set.element(), NO_VALUE, out, start);
  }

  /**
   * Ends the map whose entries {@code out} has from {@code start} on. Of those with one key, the
   * last counts. Returns false if that dropped a different value.
   */
  public static boolean endMap(Shape.MapOf map, RowWriter out, int start) {
    return end(map.key(), map.value(), out, start);
  }

  /** Sorts a run of entries at a time and then merges the runs, so few objects are in memory. */
  private static boolean end(Shape key, Shape value, RowWriter out, int start) {
    byte[] bytes = Arrays.copyOfRange(out.bytes(), start, out.length());
    out.truncate(start);
    Entries entries = new Entries(key, value, bytes, out);
    List<Integer> runEnds = new ArrayList<>();
    List<Span> run = new ArrayList<>();
    for (int at = 0; at < bytes.length; run.clear()) {
      while (at < bytes.length && run.size() < RUN) {
        Span span = entries.spanAt(at);
        run.add(span);
        at = span.end;
      }
      run.sort(entries::compare);
      for (int i = 0; i < run.size(); i++) {
        entries.write(run.get(i), i + 1 < run.size() ? run.get(i + 1) : null);
      }
      runEnds.add(out.length() - start);
    }
    if (runEnds.size() > 1) {
      System.arraycopy(out.bytes(), start, bytes, 0, out.length() - start);
      out.truncate(start);
      entries.merge(runEnds);
    }
    out.writeBoolean(false);
    return entries.agree;
  }

  private void merge(List<Integer> runEnds) {
    record Rest(Span first, int end) {}
    Queue<Rest> runs = new PriorityQueue<>((a, b) -> compare(a.first, b.first));
    int start = 0;
    for (int end : runEnds) {
      runs.add(new Rest(spanAt(start), end));
      start = end;
    }
    while (!runs.isEmpty()) {
      Rest run = runs.remove();
      if (run.first.end < run.end) {
        runs.add(new Rest(spanAt(run.first.end), run.end));
      }
      write(run.first, runs.isEmpty() ? null : runs.element().first);
    }
  }

  private Span spanAt(int start) {
    in.reset(bytes, start).readBoolean();
    key.skip(in);
    int keyEnd = in.position();
    value.skip(in);
    return new Span(start, keyEnd, in.position());
  }

  /** The last entry of a key stays its last. */
  private int compare(Span one, Span other) {
    int order = one.compareKeys(other, bytes);
    return order != 0 ? order : Integer.compare(one.start, other.start);
  }

  /** Writes an entry, unless the next one, which may be null, has its key. */
  private void write(Span span, Span next) {
    if (next != null && span.compareKeys(next, bytes) == 0) {
      agree &= span.sameAs(next, bytes);
    } else {
      out.writeBytes(bytes, span.start, span.end);
    }
  }
}
