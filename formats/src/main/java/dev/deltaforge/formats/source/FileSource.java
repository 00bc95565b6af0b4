package dev.deltaforge.formats.source;

import dev.deltaforge.protocol.BatchFiles;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.zset.SegmentFile;
import java.io.Serializable;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** A source that can be read again, and by another process. */
public interface FileSource extends Source, Serializable {
  /** Returns how many bytes it has, as it is stored. */
  long size();

  /** Returns the path within the store that it will keep, if runs can read it there. */
  default Optional<String> keptAs() {
    return Optional.empty();
  }

  /** Returns whether its parser must report a {@linkplain ChecksummedFile checksum}. */
  default boolean needsChecksum() {
    return false;
  }

  @Override
  default List<String> folders() {
    return BatchFiles.isUrl(name())
        ? Source.super.folders()
        : BatchFiles.foldersAbove(Path.of(name()));
  }

  @Override
  default Optional<Supplier<Part.Original>> keeper(SegmentFile file) {
    return keptAs().map(path -> () -> new Part.Original(path, 0, size()));
  }
}
