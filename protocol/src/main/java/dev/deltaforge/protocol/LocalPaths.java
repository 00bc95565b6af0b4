package dev.deltaforge.protocol;

import dev.deltaforge.errors.BatchRefusedException;
import dev.deltaforge.errors.ErrorCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Spells a path otherwise, so that it still means what it does to the operating system. */
public final class LocalPaths {
  private LocalPaths() {}

  /**
   * Returns it from the root, without dots. Unlike {@link Path#normalize}, it knows that {@code
   * link/..} is the parent of the link's target. Other links stay as they are.
   */
  public static Path absolute(Path path) {
    Path whole = path.toAbsolutePath();
    Path plain = whole.getRoot();
    for (Path name : whole) {
      boolean leavesLink = name.toString().equals("..") && Files.isSymbolicLink(plain);
      if (leavesLink && !Files.isDirectory(plain)) {
        throw new BatchRefusedException(
            ErrorCode.BAD_USAGE,
            "%s leads nowhere, since the link %s reaches no folder.".formatted(path, plain));
      }
      plain = (leavesLink ? real(plain) : plain).resolve(name).normalize();
    }
    return plain;
  }

  /** Follows the links of as much of an absolute path as exists. */
  public static Path real(Path path) {
    try {
      return path.toRealPath();
    } catch (IOException missing) {
      return path.getParent() == null ? path : real(path.getParent()).resolve(path.getFileName());
    }
  }
}
