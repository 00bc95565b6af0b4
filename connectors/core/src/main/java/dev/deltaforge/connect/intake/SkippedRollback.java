package dev.deltaforge.connect.intake;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.deltaforge.connect.source.Intake;
import dev.deltaforge.protocol.json.Json;
import dev.deltaforge.store.metadata.SourceMarks;
import dev.deltaforge.store.model.SourcePoint;
import dev.deltaforge.store.model.SourcePosition;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/**
 * An operator's choice to go on without what a rollback undid. The version that published the
 * rollback is older than the choice, so the choice is kept in a mark.
 *
 * @param from the step to which the rollback returned
 * @param to how far the source had read
 */
record SkippedRollback(long from, SourcePoint to) {
  static final String MARK = SourceMarks.SKIP;

  /** Has the last step that had no batch. No version records such a step. */
  static final String NOTE = "/note";

  /** Returns how far the source had read. Its records have only the fields that they had before. */
  static SourcePoint pointAfter(SourcePosition paused) {
    SourcePoint read = paused.point();
    if (read.filledSchema().isEmpty() || paused.paused().position().isEmpty()) {
      return read;
    }
    Map<String, String> position = new TreeMap<>(read.position());
    position.put(SourcePoint.FILLED_SCHEMA, "" + paused.paused().filledSchema().orElse(0));
    return new SourcePoint(read.step(), position, read.reloads(), read.of(), read.pausedAfter());
  }

  /** Returns the marks of the step that ends a pause by skipping. */
  static Map<String, String> marksOf(SourcePosition paused) {
    var skip = new SkippedRollback(paused.paused().step(), pointAfter(paused));
    return skip.from == skip.to.step()
        ? Map.of()
        : Map.of(MARK, new String(Json.WIRE.write(skip), UTF_8));
  }

  /** Returns where a replay starts: at a version's point, or past what was skipped from there. */
  static SourcePoint past(SourcePoint reflected, SourceMarks marks) {
    SourcePoint start = reflected;
    for (SourceMarks.Mark mark : marks.history(MARK)) {
      if (!mark.value().isEmpty()
          && reflected.pausedAfter().contains(batchBefore(mark.step(), marks))) {
        SkippedRollback skip = parse(mark.value());
        // A replay at that step may have brought back the mark of an earlier skip.
        if (skip.to.step() == mark.step() - 1 && skip.from <= start.step()) {
          start =
              new SourcePoint(
                  mark.step(), skip.to.position(), skip.to.reloads(), skip.to.of(), null);
        }
      }
    }
    return start;
  }

  /** Returns the steps that the skips up to a step have left out. That of a restore names none. */
  static List<Intake.Steps> upTo(long step, SourceMarks marks) {
    List<SourceMarks.Mark> history = marks.history(MARK);
    LongFunction<SkippedRollback> lastAt =
        it -> SourceMarks.valueIn(history, it).map(SkippedRollback::parse).orElse(null);
    return Stream.iterate(
            lastAt.apply(step),
            Objects::nonNull,
            it -> lastAt.apply(it.from < 0 ? it.to.step() : it.from))
        .filter(it -> it.from >= 0)
        .map(it -> new Intake.Steps(it.from, it.to.step()))
        .toList();
  }

  private static long batchBefore(long step, SourceMarks marks) {
    List<SourceMarks.Mark> notes = marks.history(NOTE);
    long before = step - 1;
    while (notes.contains(new SourceMarks.Mark(before, Long.toString(before)))) {
      before--;
    }
    return before;
  }

  private static SkippedRollback parse(String text) {
    return Json.WIRE.read(text.getBytes(UTF_8), SkippedRollback.class);
  }
}
