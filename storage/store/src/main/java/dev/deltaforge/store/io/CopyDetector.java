package dev.deltaforge.store.io;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Tells a local folder from a copy of it. A mark is two empty files, of which the second is named
 * after the first one's inode and time of change. No tool can copy those, and a rename of the
 * folder keeps them. Each mark replaces the one before it, so a copy that is written over its
 * original, as by {@code rsync --delete}, brings files of its own too.
 *
 * <p>A new owner also changes that time, but no inode and no time of modification. A copy by hard
 * links keeps those too, so the first file's name has the inode of the folder.
 *
 * <p>Nothing is synced: a folder that loses its mark only counts as an original.
 */
record CopyDetector(Path folder, Ownership ownership) {
  private static final String PREFIX = "original-";
  private static final char SEPARATOR = '.';
  private static final String IN_FOLDER = "-in-";

  Provenance read() throws IOException {
    while (true) {
      List<String> names = names();
      Provenance found = judge(names);
      // Otherwise another process has just made a newer mark.
      if (found.equals(Provenance.ORIGINAL) || names.equals(names())) {
        return found;
      }
    }
  }

  private Provenance judge(List<String> names) throws IOException {
    List<String> traces = new ArrayList<>();
    boolean isTouched = false;
    for (String name : names) {
      int end = name.indexOf(SEPARATOR);
      try {
        if (name.matches(PREFIX + "[0-9]+")) {
          // The mark of a store on HDFS.
          traces.add(proofOf(name));
        } else if (end >= 0) {
          String proof = proofOf(name.substring(0, end));
          if (name.equals(proof)) {
            return Provenance.ORIGINAL;
          }
          isTouched |= isInPlace(name.substring(0, end), name);
          traces.add(proof);
        }
      } catch (NoSuchFileException replaced) {
        // Another process has just made a newer mark.
      }
    }
    if (traces.isEmpty()) {
      return Provenance.ORIGINAL;
    }
    return isTouched ? Provenance.TOUCHED : new Provenance.Copied(String.join(" ", traces));
  }

  private boolean isInPlace(String name, String proof) throws IOException {
    Map<String, Object> found =
        Files.readAttributes(folder.resolve(name), "unix:ino,lastModifiedTime");
    Matcher marked =
        Pattern.compile(
                Pattern.quote(name + SEPARATOR + found.get("ino") + SEPARATOR) + "(\\d{1,18})")
            .matcher(proof);
    return marked.matches()
        && micros(found.get("lastModifiedTime")) <= Long.parseLong(marked.group(1))
        && (!name.contains(IN_FOLDER) || name.endsWith(inThisFolder()));
  }

  private String inThisFolder() throws IOException {
    return IN_FOLDER + Files.getAttribute(folder, "unix:ino");
  }

  private static long micros(Object time) {
    return ((FileTime) time).to(TimeUnit.MICROSECONDS);
  }

  void renew() throws IOException {
    List<String> earlier = names();
    String name = PREFIX + Folders.uniqueName(0) + inThisFolder();
    ownership.bequeath(Files.createFile(folder.resolve(name)));
    ownership.bequeath(Files.createFile(folder.resolve(proofOf(name))));
    for (String old : earlier) {
      Files.deleteIfExists(folder.resolve(old));
    }
  }

  private String proofOf(String name) throws IOException {
    Map<String, Object> found = Files.readAttributes(folder.resolve(name), "unix:ino,ctime");
    return name + SEPARATOR + found.get("ino") + SEPARATOR + micros(found.get("ctime"));
  }

  private List<String> names() throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(name -> name.startsWith(PREFIX))
          .sorted()
          .toList();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }
}
