package dev.deltaforge.engine.operator.input;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.engine.operator.Operator;
import dev.deltaforge.engine.operator.OperatorContext;
import dev.deltaforge.engine.operator.input.InputCoordinator.InputConfig;
import dev.deltaforge.engine.state.SetNames;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.ZSetCursor;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * Adds to an input's {@link SetNames#captures} those of the pending lines that it lacks. No run
 * needs them: they let a later batch's revisit records be checked before it is accepted.
 */
public record CaptureWriter(String input) implements Operator {
  @Override
  public String name() {
    return "keep captures of " + input;
  }

  @Override
  public Kind kind() {
    return Kind.DELTA;
  }

  @Override
  public Role role() {
    return Role.MAPS_RECORDS;
  }

  @Override
  public Optional<String> label() {
    return Optional.empty();
  }

  @Override
  public String set() {
    return SetNames.captures(input);
  }

  @Override
  public List<String> ownedSets() {
    return List.of();
  }

  @Override
  public void run(Cursor captures, OperatorContext context) {
    if (InputConfig.of(context).sampleEvery() > 0) {
      return;
    }
    ZSetCursor saved = context.saved(set());
    RowWriter last = new RowWriter();
    while (captures.next()) {
      // Of the fetches that gave the same record from the same payload, one is enough.
      int timeStart = captures.length() - Long.BYTES;
      if (!Arrays.equals(captures.row(), 0, timeStart, last.bytes(), 0, last.length())) {
        last.truncate(0).writeBytes(captures.row(), 0, timeStart);
        if (!saved.select(last.bytes(), timeStart).next()) {
          context.changes(set()).add(captures.row(), captures.length(), 1);
        }
      }
    }
  }
}
