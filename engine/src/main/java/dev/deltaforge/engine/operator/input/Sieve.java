package dev.deltaforge.engine.operator.input;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.engine.cost.Volume;
import dev.deltaforge.engine.cost.Work;
import dev.deltaforge.engine.ingest.part.Parts;
import dev.deltaforge.engine.operator.Group;
import dev.deltaforge.engine.operator.Operator;
import dev.deltaforge.engine.operator.Step;
import dev.deltaforge.engine.state.Sets;
import dev.deltaforge.store.sorted.Cursor;
import dev.deltaforge.store.sorted.Partitions;
import dev.deltaforge.store.sorted.SetCursor;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/**
 * Settles the last word on each key, and only then compares it with what is kept. A real delete
 * goes to the mapper as a bare key; for a real upsert, the lane that has its part is asked for the
 * body.
 */
public record Sieve(String input, Shape key, int fetch, int mapper) implements Operator {
  @Override
  public String name() {
    return "sieve " + input;
  }

  @Override
  public Kind kind() {
    return Kind.DELTA;
  }

  @Override
  public List<String> sets() {
    return List.of(Sets.fingerprints(input), Sets.records(input));
  }

  @Override
  public void run(Cursor lines, Step step) {
    // A full run trusts no derived set. The records begin as their fingerprints' rows do.
    String set = step.assignment().full() ? Sets.records(input) : Sets.fingerprints(input);
    Group pending = new Group(lines, key);
    Judge judge = new Judge(step);
    if (step.assignment().replaced().contains(input)) {
      KeptAndPending both = new KeptAndPending(step, set, pending, key);
      while (both.next()) {
        if (both.isPending()) {
          judge.settle(pending, both.kept());
        } else {
          judge.delete(both.keyed().key(), both.kept());
        }
      }
    } else {
      SetCursor kept = step.saved(set);
      while (pending.nextKey()) {
        judge.settle(pending, pending.in(kept).next() ? kept : null);
      }
    }
  }

  private final class Judge {
    private final Step step;
    private final RowWriter lastWord = new RowWriter();
    private final RowWriter request = new RowWriter();

    Judge(Step step) {
      this.step = step;
    }

    /** Decides on one key's lines, given its kept row or null. */
    void settle(Group lines, Cursor kept) {
      int keyEnd = lines.key().length();
      while (lines.next()) {
        lastWord.truncate(0).writeBytes(lines.row(), keyEnd, lines.length());
      }
      int place = 2 * Scan.ORDINAL + Partitions.PREFIX;
      if (lastWord.length() == place) {
        if (kept != null) {
          delete(lines.key(), kept);
        }
      } else if (kept == null) {
        step.findings().born++;
        fetchBody();
      } else if (!Arrays.equals(
          lastWord.bytes(),
          place,
          lastWord.length(),
          kept.row(),
          keyEnd,
          keyEnd + Parts.FINGERPRINT)) {
        step.findings().edited++;
        weigh(kept);
        fetchBody();
      }
    }

    void delete(RowWriter routedKey, Cursor kept) {
      step.findings().died++;
      weigh(kept);
      step.send(mapper, routedKey, 1);
    }

    private void weigh(Cursor outdated) {
      if (!step.assignment().full()) {
        step.findings().add(Work.atMost(Trace.volume(outdated), Volume.NONE));
      }
    }

    private void fetchBody() {
      Step.begin(request).writeBytes(lastWord.bytes(), 0, 2 * Scan.ORDINAL);
      Partitions.set(request.bytes(), ByteBuffer.wrap(lastWord.bytes()).getChar(2 * Scan.ORDINAL));
      step.send(fetch, request, 1);
    }
  }
}
