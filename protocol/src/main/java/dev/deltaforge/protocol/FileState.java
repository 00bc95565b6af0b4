package dev.deltaforge.protocol;

import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.SendAgainException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;

/** A local file of a batch, as it was before it was read. */
public record FileState(Path file, long size, FileTime modified) {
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
