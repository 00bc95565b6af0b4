package dev.deltaforge.connect.intake;

import dev.deltaforge.connect.source.SourceBatch;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.formats.source.FileSource;
import dev.deltaforge.protocol.FileNames;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What the store will accept as one batch: a single {@link SourceBatch}, or all those of a replay
 * or reload. Their lines wait in a temporary file.
 */
final class JoinedBatch implements AutoCloseable {
  private final Map<String, String> from;
  private final List<FileSource> files = new ArrayList<>();
  private final List<SpooledLines> spools = new ArrayList<>();
  private final List<SourceBatch.Check> checks = new ArrayList<>();
  private final Map<String, String> marks = new HashMap<>();
  private Map<String, String> position;
  private boolean isSnapshot;

  JoinedBatch(Map<String, String> from) {
    this.from = from;
    position = from;
  }

  void add(SourceBatch batch) throws IOException {
    if (batch.lines() == null) {
      files.addAll(batch.files());
      checks.add(batch.whenRead());
    } else {
      if (files.isEmpty() || !(files.get(files.size() - 1) instanceof SpooledLines)) {
        spools.add(new SpooledLines());
        files.add(spools.get(spools.size() - 1));
      }
      try (OutputStream out = spools.get(spools.size() - 1).output()) {
        batch.lines().writeTo(out);
      }
    }
    marks.putAll(batch.marks());
    position = Map.copyOf(batch.position());
    isSnapshot |= batch.snapshot();
  }

  Map<String, String> position() {
    return position;
  }

  List<FileSource> files() {
    return files;
  }

  /** Returns those that have a path or a URL, which lines in memory or in a spool do not. */
  FileNames fileNames() {
    return FileNames.of(
        files.stream()
            .filter(it -> !(it instanceof SpooledLines) && it.name().contains("/"))
            .map(FileSource::name)
            .distinct()
            .toList());
  }

  boolean isSnapshot() {
    return isSnapshot;
  }

  /** Returns whether it only moves the source. */
  boolean isEmpty() {
    return files.isEmpty() && !isSnapshot;
  }

  boolean hasOnlyLines() {
    return spools.size() == files.size();
  }

  /** Returns the marks that are known before the files are read. */
  Map<String, String> marks() {
    return marks;
  }

  /** Returns all marks, once the files have been read. The source may throw instead. */
  Map<String, String> marksFor(Map<String, String> checksums) {
    Map<String, String> all = new HashMap<>(marks);
    checks.forEach(it -> all.putAll(it.marksFor(checksums)));
    return all;
  }

  /** Returns the groups of several files whose order is unknown. */
  List<List<String>> ties() {
    return checks.stream().flatMap(it -> it.ties().stream()).filter(it -> it.size() > 1).toList();
  }

  /** Returns a failure that names positions in place of the temporary file, and a source's flag. */
  DeltaForgeException explained(DeltaForgeException failure) {
    String records =
        "the records from %s to %s".formatted(new TreeMap<>(from), new TreeMap<>(position));
    String message =
        failure
            .getMessage()
            .replace("submit it again with --reset-order", "reload with --confirm reset-order");
    for (SpooledLines spool : spools) {
      message = message.replace(spool.name(), records);
    }
    return message.equals(failure.getMessage()) ? failure : failure.reworded(message);
  }

  @Override
  public void close() {
    spools.forEach(SpooledLines::close);
  }
}
