package dev.deltaforge.connect.lake;

import dev.deltaforge.connect.lake.LakeTable.DataFile;
import dev.deltaforge.connect.source.Intake;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The rows, by file and position, that only one of two snapshots has. It does not matter what
 * happened between them, or which came first.
 */
record Difference(List<Rows> removed, List<Rows> added) {
  /** Some rows of a file, and never none. */
  record Rows(DataFile file, BitSet positions) {}

  /**
   * Opens no file that both snapshots have with the same deletes. If another file has taken the
   * path of one, its rows are no longer known, and the intake's position is of no use.
   */
  static Difference between(List<DataFile> before, List<DataFile> after, Intake intake)
      throws IOException {
    var difference = new Difference(new ArrayList<>(), new ArrayList<>());
    Map<String, DataFile> left = new LinkedHashMap<>();
    before.forEach(it -> left.put(it.file().name(), it));
    Set<String> seen = new HashSet<>();
    for (DataFile now : after) {
      if (!seen.add(now.file().name())) {
        throw UniqueKeys.refusal("lists the file %s twice".formatted(now.file().name()));
      }
      DataFile old = left.remove(now.file().name());
      if (old == null) {
        add(difference.added, now, now.liveRows(), new BitSet());
      } else if (!old.isSameAs(now)) {
        throw intake.mismatch("the table has another file at " + now.file().name());
      } else if (!old.deletes().equals(now.deletes())) {
        BitSet was = old.liveRows();
        BitSet is = now.liveRows();
        add(difference.removed, old, was, is);
        add(difference.added, now, is, was);
      }
    }
    for (DataFile old : left.values()) {
      add(difference.removed, old, old.liveRows(), new BitSet());
    }
    return difference;
  }

  private static void add(List<Rows> to, DataFile file, BitSet rows, BitSet except) {
    BitSet rest = (BitSet) rows.clone();
    rest.andNot(except);
    if (!rest.isEmpty()) {
      to.add(new Rows(file, rest));
    }
  }
}
