package dev.deltaforge.lifecycle.deploy;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.formats.ingest.OpenFiles;
import dev.deltaforge.protocol.FileState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Keeps half-written files out of a job's bundle. Half a block list looks like a whole one. */
final class BundleWriters {
  private BundleWriters() {}

  /** Returns what {@code read} makes, unless a jar or a file has a writer before or meanwhile. */
  static <T> T readClosed(JobSpec spec, Supplier<T> read) {
    List<FileState> states =
        FileState.ofAllButPipes(
            Stream.concat(spec.jars().stream(), spec.files().values().stream())
                .flatMap(BundleWriters::filesAt)
                .toList());
    OpenFiles.withWriter(states).ifPresent(BundleWriters::refuse);
    T result = read.get();
    for (FileState state : states) {
      if (!FileState.ofAllButPipes(List.of(state.file())).contains(state)) {
        refuse(state.file());
      }
    }
    return result;
  }

  private static Stream<Path> filesAt(Path path) {
    // An empty path and the root are mistakes, which their reader names.
    if (path.toString().isEmpty() || path.getNameCount() == 0) {
      return Stream.empty();
    }
    try (Stream<Path> all = Files.walk(path, FileVisitOption.FOLLOW_LINKS)) {
      return all.toList().stream();
    } catch (IOException | UncheckedIOException alsoFailsItsReader) {
      return Stream.empty();
    }
  }

  private static void refuse(Path file) {
    throw new DeltaForgeException(
        ErrorCode.BAD_USAGE,
        "%s is still being written. Nothing was deployed. Repeat this once its writer has closed it."
            .formatted(file));
  }
}
