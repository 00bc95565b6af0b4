package dev.deltaforge.connect.lake;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.deltaforge.connect.lake.LakeTable.DataFile;
import dev.deltaforge.connect.source.Intake;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Marks each file with a digest of its keys. A removed row's key is read from its file, which the
 * table may have dropped by then, so that anybody may have overwritten it.
 */
final class FileKeys {
  private FileKeys() {}

  /** Returns the marks of a change, unless it would delete keys that its files did not give. */
  static Map<String, String> marksOf(
      Difference change, List<DataFile> after, Binding binding, Intake intake) throws IOException {
    Set<String> staying = new HashSet<>();
    after.forEach(it -> staying.add(it.file().name()));
    Map<String, String> marks = new HashMap<>();
    for (Difference.Rows rows : change.removed()) {
      DataFile file = rows.file();
      Optional<String> taken = intake.mark(markOf(file));
      if (taken.isPresent() && !taken.get().equals(binding.digestOfKeys(file))) {
        throw intake.mismatch("the table has had another file at " + file.file().name());
      } else if (taken.isPresent() && !staying.contains(file.file().name())) {
        marks.put(markOf(file), "");
      }
    }
    for (Difference.Rows rows : change.added()) {
      marks.put(markOf(rows.file()), binding.digestOfKeys(rows.file()));
    }
    return marks;
  }

  private static String markOf(DataFile file) {
    return "/keys "
        + HexFormat.of().toHexDigits(Hashing.xxh3_64().hashCharsToLong(file.file().name()));
  }
}
