package dev.deltaforge.connect.lake;

import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.connect.lake.Difference.Rows;
import dev.deltaforge.connect.lake.LakeTable.DataFile;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/**
 * Refuses a snapshot in which a key has two rows, given that the one before it had none such. No
 * lake format enforces a key, and the delete of one such row would delete the other in the input.
 *
 * <p>An added key that was also removed cannot be among the rows that stayed. So updates and
 * rewrites open only their own files. New keys are looked for in the files whose bounds allow them.
 * Keys are held as 64-bit hashes, a share at a time, and a repeated hash is checked by value.
 */
final class UniqueKeys {
  private static final long KEYS_AT_ONCE = Runtime.getRuntime().maxMemory() / 256;

  private final Binding binding;
  private final List<DataFile> files;
  private final Difference change;
  private final MessageDigest digest;

  UniqueKeys(Binding binding, List<DataFile> files, Difference change) {
    this.binding = binding;
    this.files = files;
    this.change = change;
    try {
      digest = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  static DeltaForgeException refusal(String problem) {
    return new DeltaForgeException(
        ErrorCode.BAD_INPUT,
        "The table %s, but an input has one record for each key. Nothing was taken. Delete the extra rows, and the source goes on. Or give the input a key that is unique."
            .formatted(problem));
  }

  void check() throws IOException {
    long keys = change.added().stream().mapToLong(it -> it.positions().cardinality()).sum();
    long shares = (keys + KEYS_AT_ONCE - 1) / KEYS_AT_ONCE;
    for (long share = 0; share < shares; share++) {
      check(share, shares);
    }
  }

  private void check(long share, long shares) throws IOException {
    LongStream.Builder hashes = LongStream.builder();
    forEachKey(
        change.added(),
        key -> {
          long hash = hashOf(key);
          if (Math.floorMod(hash, shares) == share) {
            hashes.add(hash);
          }
        });
    long[] added = hashes.build().toArray();
    Arrays.sort(added);
    for (int i = 1; i < added.length; i++) {
      if (added[i] == added[i - 1]) {
        checkByValue(added[i]);
      }
    }
    BitSet moved = new BitSet();
    forEachKey(change.removed(), key -> mark(added, key, moved));
    if (moved.cardinality() == added.length) {
      return;
    }
    BitSet repeated = new BitSet();
    Map<String, BitSet> addedRows = new HashMap<>();
    change.added().forEach(it -> addedRows.put(it.file().file().name(), it.positions()));
    Bounds bounds = null;
    for (DataFile file : files) {
      BitSet own = addedRows.get(file.file().name());
      if (own != null && own.equals(file.liveRows())) {
        continue;
      }
      bounds = bounds == null ? boundsOf(added, moved) : bounds;
      if (bounds.mayMeet(file)) {
        BitSet stayed = file.liveRows();
        stayed.andNot(own == null ? new BitSet() : own);
        binding.forEachKey(file, stayed, key -> mark(added, key, repeated));
      }
    }
    for (int i : repeated.stream().toArray()) {
      checkByValue(added[i]);
    }
  }

  private Bounds boundsOf(long[] added, BitSet except) throws IOException {
    var bounds = new Bounds(binding.key());
    forEachKey(
        change.added(),
        key -> {
          int at = Arrays.binarySearch(added, hashOf(key));
          if (at >= 0 && !except.get(at)) {
            bounds.add(key);
          }
        });
    return bounds;
  }

  private void mark(long[] hashes, List<String> key, BitSet found) {
    int at = Arrays.binarySearch(hashes, hashOf(key));
    if (at >= 0) {
      found.set(at);
    }
  }

  private void checkByValue(long hash) throws IOException {
    Map<List<String>, String> seen = new HashMap<>();
    Set<String> problems = new HashSet<>();
    for (DataFile file : files) {
      String name = file.file().name();
      binding.forEachKey(
          file,
          file.liveRows(),
          key -> {
            String other = hashOf(key) == hash ? seen.put(key, name) : null;
            if (other != null) {
              problems.add(
                  "has two rows with the key %.200s, in %s and %s".formatted(key, other, name));
            }
          });
      if (!problems.isEmpty()) {
        throw refusal(problems.iterator().next());
      }
    }
  }

  private void forEachKey(List<Rows> all, Consumer<List<String>> visitor) throws IOException {
    for (Rows rows : all) {
      binding.forEachKey(rows.file(), rows.positions(), visitor);
    }
  }

  private long hashOf(List<String> key) {
    for (String cell : key) {
      if (cell != null) {
        digest.update(cell.getBytes(StandardCharsets.UTF_8));
      }
      // UTF-8 has neither of these bytes.
      digest.update((byte) (cell == null ? 0xFE : 0xFF));
    }
    return ByteBuffer.wrap(digest.digest()).getLong();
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
