package dev.deltaforge.protocol;

import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.SendAgainException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A local file of a batch, as it was before it was read. */
public record FileState(Path file, long size, FileTime modified) {
  /** A process that is being started holds its parent's descriptors for a moment. */
  private static final long GRACE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** Describes the regular ones among these files, under their real names. */
  public static List<FileState> ofAllButPipes(List<Path> files) {
    return files.stream().flatMap(FileState::named).map(FileState::of).toList();
  }

  /** A file without a name, such as a shell's here-document, stands for a pipe. */
  private static Stream<Path> named(Path file) {
    try {
      return Stream.of(file.toRealPath()).filter(Files::isRegularFile);
    } catch (IOException nameless) {
      return Stream.empty();
    }
  }

  /** Throws if the search finds a file with a writer, unless that soon leaves it as it was. */
  public static void checkClosed(List<FileState> files, Supplier<Optional<Path>> search) {
    if (search.get().isPresent()) {
      Optional<Path> open = afterGrace(search);
      if (open.isPresent()) {
        throw stillOpen(open.get().toString(), "");
      }
      files.forEach(FileState::checkUnchanged);
    }
  }

  /** Repeats a search that has found a writer, once that has had time to go. */
  public static Optional<Path> afterGrace(Supplier<Optional<Path>> search) {
    LockSupport.parkNanos(GRACE_NANOS);
    return search.get();
  }

  /** Says that a file of any storage has a writer, and ends with the advice. */
  public static SendAgainException stillOpen(String name, String advice) {
    return new SendAgainException(
        ErrorCode.BAD_USAGE,
        """
        %s is still open for writing. None of the batch was accepted. \
        Submit it once its producer has closed it.%s"""
            .formatted(name, advice));
  }

  /** Describes a file that was there a moment ago. */
  public static FileState of(Path file) {
    try {
      BasicFileAttributes now = Files.readAttributes(file, BasicFileAttributes.class);
      return new FileState(file, now.size(), now.lastModifiedTime());
    } catch (IOException e) {
      throw changed(file.toString());
    }
  }

  /** Throws if what was read may be only a part of the file, or a mix of two. */
  public void checkUnchanged() {
    if (!equals(of(file))) {
      throw changed(file.toString());
    }
  }

  /** Says that a file of any storage has changed. */
  public static SendAgainException changed(String name) {
    return new SendAgainException(
        ErrorCode.BAD_USAGE,
        "%s changed while it was read, so this try was not accepted. Repeat it once the file is whole."
            .formatted(name));
  }
}
