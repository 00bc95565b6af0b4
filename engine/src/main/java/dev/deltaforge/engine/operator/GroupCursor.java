package dev.deltaforge.engine.operator;

import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.engine.state.SetWriter;
import dev.deltaforge.engine.watch.Heap;
import dev.deltaforge.engine.watch.OutOfHeapException;
import dev.deltaforge.engine.watch.TaskMonitor;
import dev.deltaforge.engine.watch.TaskStop;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.Partitions;
import dev.deltaforge.zset.ZSetCursor;
import java.util.function.Consumer;

/** Walks sorted rows key by key. As a cursor, it gives the rows of the current key. */
public final class GroupCursor extends Cursor implements TaskMonitor.Place {
  private final TaskMonitor monitor = TaskMonitor.current();
  private final Cursor rows;
  private final Shape keyShape;
  private final RowWriter key = new RowWriter();
  private final RowReader in = new RowReader();
  private SetWriter copy;
  private String step;
  private Position position = Position.START;

  /** Where {@link #rows} stands. */
  private enum Position {
    START,
    ON_FIRST_ROW,
    ON_GIVEN_ROW,
    ON_NEXT_KEY,
    END
  }

  public GroupCursor(Cursor rows, Shape keyShape) {
    this.rows = rows;
    this.keyShape = keyShape;
  }

  /** Has every row written to {@code writer} as it passes, whether it is asked for or skipped. */
  public GroupCursor savedTo(SetWriter writer) {
    copy = writer;
    return this;
  }

  /** Moves before the rows of the next key, and returns whether there is one. */
  public boolean nextKey() {
    if (position == Position.START) {
      position = rows.next() ? Position.ON_NEXT_KEY : Position.END;
    }
    while (next()) {
      // The rest of this key's rows are skipped.
    }
    if (position == Position.END) {
      return false;
    }
    keyShape.skip(in.reset(rows.row(), Partitions.PREFIX));
    key.truncate(0).writeBytes(rows.row(), 0, in.position());
    position = Position.ON_FIRST_ROW;
    return true;
  }

  @Override
  public boolean next() {
    if (position == Position.ON_FIRST_ROW) {
      position = Position.ON_GIVEN_ROW;
    } else if (position != Position.ON_GIVEN_ROW) {
      return false;
    } else if (!rows.next()) {
      position = Position.END;
      return false;
    } else if (rows.shared() < key.length()) {
      position = Position.ON_NEXT_KEY;
      return false;
    }
    standOn(rows);
    monitor.step();
    if (copy != null) {
      copy.add(rows);
    }
    return true;
  }

  /** Returns the partition and the key, which every row of the group starts with. */
  public RowWriter key() {
    return key;
  }

  /** Returns a reader of the key's fields. */
  public RowReader readKey() {
    return in.reset(key.bytes(), Partitions.PREFIX);
  }

  /** Returns a reader of what follows the key in the row that {@code cursor} stands on. */
  public RowReader readValue(Cursor cursor) {
    return in.reset(cursor.row(), key.length());
  }

  /** Moves {@code saved} before its rows of this key. */
  public ZSetCursor in(ZSetCursor saved) {
    return saved.select(key.bytes(), key.length());
  }

  /** Returns one row for each key, which {@code fold} writes after reading that key's rows. */
  public Cursor foldEachKey(Consumer<RowWriter> fold) {
    return new FoldingCursor(this, fold);
  }

  /** Returns the key as a person would write it. */
  public String keyText() {
    return KeyText.of(keyShape, readKey());
  }

  /** Runs {@code work}. If the job's code throws, says in which operator and at which key. */
  public void withKey(String operator, Runnable work) {
    step = operator;
    TaskMonitor.Place outer = monitor.moveTo(this);
    try {
      work.run();
    } catch (TaskStop stopped) {
      throw stopped;
    } catch (Throwable e) {
      if (Heap.ranOut(e) && !(e instanceof DeltaForgeException)) {
        throw new OutOfHeapException(operator, keyText(), e);
      }
      monitor.noteThrown(e);
      throw OperatorFailures.explain(e, operator, keyText());
    } finally {
      var unused = monitor.moveTo(outer);
    }
  }

  @Override
  public String describe() {
    return "in step '%s', at key %s".formatted(step, keyText());
  }

  private static final class FoldingCursor extends Cursor {
    private final GroupCursor group;
    private final Consumer<RowWriter> fold;
    private final RowWriter folded = new RowWriter();

    FoldingCursor(GroupCursor group, Consumer<RowWriter> fold) {
      this.group = group;
      this.fold = fold;
      this.weight = 1;
    }

    @Override
    public boolean next() {
      if (!group.nextKey()) {
        return false;
      }
      fold.accept(folded);
      shared = common(row, 0, length, folded.bytes(), 0, folded.length());
      extend(shared, folded.bytes(), shared, folded.length() - shared);
      return true;
    }
  }
}
