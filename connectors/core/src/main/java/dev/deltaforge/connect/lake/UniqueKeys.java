package dev.deltaforge.connect.lake;

import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.connect.intake.KeySlots;
import dev.deltaforge.connect.lake.Difference.Rows;
import dev.deltaforge.connect.lake.LakeTable.DataFile;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Refuses a snapshot in which a key has two rows, given that the one before it had none such. No
 * lake format enforces a key, and the delete of one such row would delete the other in the input.
 *
 * <p>An added key that was also removed cannot be among the rows that stayed. So updates and
 * rewrites open only their own files. New keys are looked for in the files whose bounds allow them.
 */
final class UniqueKeys {
  private final Binding binding;
  private final List<DataFile> files;
  private final Difference change;
  private final KeySlots added;

  UniqueKeys(Binding binding, List<DataFile> files, Difference change) {
    this.binding = binding;
    this.files = files;
    this.change = change;
    added =
        new KeySlots(change.added().stream().mapToLong(it -> it.positions().cardinality()).sum());
  }

  static DeltaForgeException refusal(String problem) {
    return new DeltaForgeException(
        ErrorCode.BAD_INPUT,
        "The table %s, but an input has one record for each key. Nothing was taken. Delete the extra rows, and the source goes on. Or give the input a key that is unique."
            .formatted(problem));
  }

  /** Returns the removed rows whose keys the new snapshot lacks. */
  List<Rows> checkAndFindGone() throws IOException {
    List<Rows> gone =
        change.removed().stream()
            .map(it -> new Rows(it.file(), (BitSet) it.positions().clone()))
            .toList();
    while (added.nextShare()) {
      BitSet fresh = addKeys();
      for (Rows rows : gone) {
        binding.forEachKey(
            rows.file(),
            rows.positions(),
            (key, position) -> {
              int slot = slotOf(key);
              if (slot != KeySlots.NONE) {
                fresh.clear(slot);
                rows.positions().clear(position);
              }
            });
      }
      if (!fresh.isEmpty()) {
        checkRowsThatStayed(fresh);
      }
    }
    return gone.stream().filter(it -> !it.positions().isEmpty()).toList();
  }

  /** Returns the slots of this share's added keys. */
  private BitSet addKeys() throws IOException {
    BitSet slots = new BitSet();
    BitSet repeated = new BitSet();
    forEachAddedKey(
        key -> {
          byte[] bytes = bytesOf(key);
          int slot = added.add(bytes, 0, bytes.length);
          if (slot != KeySlots.NONE) {
            (slots.get(slot) ? repeated : slots).set(slot);
          }
        });
    refuseAny(repeated);
    return slots;
  }

  private void checkRowsThatStayed(BitSet fresh) throws IOException {
    BitSet repeated = new BitSet();
    Map<String, BitSet> addedRows = new HashMap<>();
    change.added().forEach(it -> addedRows.put(it.file().file().name(), it.positions()));
    Bounds bounds = null;
    for (DataFile file : files) {
      BitSet own = addedRows.get(file.file().name());
      if (own != null && own.equals(file.liveRows())) {
        continue;
      }
      bounds = bounds == null ? boundsOf(fresh) : bounds;
      if (bounds.mayMeet(file)) {
        BitSet stayed = file.liveRows();
        stayed.andNot(own == null ? new BitSet() : own);
        binding.forEachKey(
            file,
            stayed,
            (key, position) -> {
              int slot = slotOf(key);
              if (slot != KeySlots.NONE) {
                repeated.set(slot);
              }
            });
      }
    }
    refuseAny(repeated);
  }

  private Bounds boundsOf(BitSet slots) throws IOException {
    var bounds = new Bounds(binding.key());
    forEachAddedKey(
        key -> {
          int slot = slotOf(key);
          if (slot != KeySlots.NONE && slots.get(slot)) {
            bounds.add(key);
          }
        });
    return bounds;
  }

  /** Finds the two rows of a repeated key, to name them. */
  private void refuseAny(BitSet repeated) throws IOException {
    if (repeated.isEmpty()) {
      return;
    }
    int slot = repeated.nextSetBit(0);
    Map<List<String>, String> seen = new HashMap<>();
    for (DataFile file : files) {
      String name = file.file().name();
      binding.forEachKey(
          file,
          file.liveRows(),
          (key, position) -> {
            String other = slotOf(key) == slot ? seen.put(key, name) : null;
            if (other != null) {
              throw refusal(
                  "has two rows with the key %.200s, in %s and %s".formatted(key, other, name));
            }
          });
    }
    throw new IOException("The table's files changed while they were read. Nothing was taken.");
  }

  private void forEachAddedKey(Consumer<List<String>> visitor) throws IOException {
    for (Rows rows : change.added()) {
      binding.forEachKey(rows.file(), rows.positions(), (key, position) -> visitor.accept(key));
    }
  }

  private int slotOf(List<String> key) {
    return added.find(bytesOf(key));
  }

  private static byte[] bytesOf(List<String> key) {
    var bytes = new ByteArrayOutputStream();
    for (String cell : key) {
      if (cell != null) {
        bytes.writeBytes(cell.getBytes(StandardCharsets.UTF_8));
      }
      // UTF-8 has neither of these bytes.
      bytes.write(cell == null ? 0xFE : 0xFF);
    }
    return bytes.toByteArray();
  }

  /** The range of some keys, in each column of whole numbers or text that has no null. */
  private static final class Bounds {
    private static final Comparator<Object> ORDER =
        (a, b) ->
            a instanceof Long number
                ? number.compareTo((Long) b)
                : Arrays.compareUnsigned(
                    a.toString().getBytes(StandardCharsets.UTF_8),
                    b.toString().getBytes(StandardCharsets.UTF_8));

    private final List<LakeColumn> columns;
    private final Object[] least;
    private final Object[] greatest;
    private final BitSet unbounded = new BitSet();

    Bounds(List<LakeColumn> columns) {
      this.columns = columns;
      least = new Object[columns.size()];
      greatest = new Object[columns.size()];
    }

    void add(List<String> key) {
      for (int i = 0; i < least.length; i++) {
        Shape.Scalar type = columns.get(i).scalar();
        boolean isWhole = type == Shape.Scalar.INT || type == Shape.Scalar.LONG;
        if (key.get(i) == null || !(isWhole || type == Shape.Scalar.STRING)) {
          unbounded.set(i);
          continue;
        }
        Object value = isWhole ? Long.valueOf(key.get(i)) : key.get(i);
        least[i] = least[i] == null || ORDER.compare(value, least[i]) < 0 ? value : least[i];
        greatest[i] =
            greatest[i] == null || ORDER.compare(value, greatest[i]) > 0 ? value : greatest[i];
      }
    }

    boolean mayMeet(DataFile file) {
      for (int i = 0; i < least.length; i++) {
        if (!unbounded.get(i)
            && least[i] != null
            && !file.mayHold(columns.get(i), least[i], greatest[i])) {
          return false;
        }
      }
      return true;
    }
  }
}
