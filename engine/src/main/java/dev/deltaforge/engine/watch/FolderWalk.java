package dev.deltaforge.engine.watch;

import dev.deltaforge.engine.watch.JobRead.Kind;
import java.io.IOException;
import java.nio.file.FileSystems;
import java.nio.file.FileVisitResult;
import java.nio.file.FileVisitor;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiPredicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Notes the names in each folder that one walk of a job enters. It leaves out a store, which every
 * run changes, and the files of version control, which differ between equal checkouts.
 */
final class FolderWalk {
  private static final Set<String> OF_VERSION_CONTROL = Set.of(".git", ".hg", ".svn");

  private static final Pattern INSTALLED =
      Pattern.compile(
          "/|/etc|(/usr)?(/local)?/(s?bin|lib\\w*|share/(X11/)?fonts)(/.*)?|/var/(tmp|cache)(/.*)?");

  private final JobReads reads;
  private final Path top;
  private final List<Path> leftOut = new CopyOnWriteArrayList<>();

  FolderWalk(JobReads reads, Path top) {
    this.reads = reads;
    this.top = top;
  }

  /** Returns a matcher for {@link Files#find}, which sees each folder before what it holds. */
  BiPredicate<Path, BasicFileAttributes> around(
      BiPredicate<Path, BasicFileAttributes> matcher, int depth) {
    Objects.requireNonNull(matcher);
    int namesOfTop = top.toString().isEmpty() ? 0 : top.getNameCount();
    return (path, attributes) -> {
      if (attributes.isDirectory() && path.getNameCount() - namesOfTop < depth) {
        enter(path);
      }
      return matcher.test(path, attributes);
    };
  }

  FileVisitor<Path> around(FileVisitor<? super Path> visitor) {
    return new FileVisitor<>() {
      @Override
      public FileVisitResult preVisitDirectory(Path folder, BasicFileAttributes attributes)
          throws IOException {
        FileVisitResult result = visitor.preVisitDirectory(folder, attributes);
        if (result == FileVisitResult.CONTINUE) {
          enter(folder);
        }
        return result;
      }

      @Override
      public FileVisitResult visitFile(Path file, BasicFileAttributes attributes)
          throws IOException {
        return visitor.visitFile(file, attributes);
      }

      @Override
      public FileVisitResult visitFileFailed(Path file, IOException failure) throws IOException {
        return visitor.visitFileFailed(file, failure);
      }

      @Override
      public FileVisitResult postVisitDirectory(Path folder, IOException failure)
          throws IOException {
        return visitor.postVisitDirectory(folder, failure);
      }
    };
  }

  private void enter(Path folder) {
    if (folder.equals(top)
        || !folder.getFileSystem().equals(FileSystems.getDefault())
        || leftOut.stream().anyMatch(folder::startsWith)) {
      return;
    } else if (isLeftOut(folder)) {
      leftOut.add(folder);
    } else {
      reads.noteFile(Kind.LISTING, folder.toString(), false);
    }
  }

  /**
   * Returns whether libraries list a folder for their own ends: for what other processes have left,
   * their caches, or what the machine has installed.
   */
  static boolean isOfLibraries(String name) {
    try {
      Path folder = Path.of(name).toAbsolutePath().normalize();
      Path temporary = Path.of(System.getProperty("java.io.tmpdir")).toAbsolutePath().normalize();
      return List.of(temporary, Path.of("/tmp"), Path.of("").toAbsolutePath()).contains(folder)
          || temporary.equals(folder.getParent())
          || folder.toString().startsWith(System.getProperty("user.home") + "/.")
          || folder.startsWith(System.getProperty("java.home"))
          || INSTALLED.matcher(folder.toString()).matches()
          || Stream.iterate(folder, Objects::nonNull, Path::getParent)
              .anyMatch(FolderWalk::isLeftOut);
    } catch (InvalidPathException noFolder) {
      return true;
    }
  }

  static boolean isLeftOut(Path folder) {
    return OF_VERSION_CONTROL.contains(String.valueOf(folder.getFileName()))
        || Stream.of("jobs", "logs", "input").map(folder::resolve).allMatch(Files::isDirectory);
  }
}
