package dev.deltaforge.store.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Remembers, outside a store, the highest version number that this machine has published there. A
 * disk that is rolled back to a snapshot is bit for bit the store as it was, so only something off
 * that disk can say that its next numbers have been used. Thread-safe.
 *
 * <p>The note is an empty file that is named after the store and the number. It is made once its
 * version is durable, and deleted only after a higher one. So a note may be behind or missing, but
 * is never ahead of a sound store. Nothing is synced, and nothing here fails.
 *
 * <p>A backup that is restored in its original's place has a note of its own, since the original
 * may come back.
 */
public final class VersionHighWaterMark {
  /** Null if this process keeps no notes. */
  private static volatile Path folderOfProcess;

  private final Path folder = folderOfProcess;
  private final String prefixOfPlace;
  private final String prefix;
  private long noted = -1;

  /**
   * @param store tells this store from others that were made at its location
   * @param backup tells a backup from its original and from other backups; empty for the original
   */
  VersionHighWaterMark(String location, byte[] store, Optional<String> backup) {
    prefixOfPlace = prefixFor(location + new String(store, UTF_8));
    prefix = prefixOfPlace + backup.map(VersionHighWaterMark::prefixFor).orElse("");
  }

  private static String prefixFor(String text) {
    return UUID.nameUUIDFromBytes(text.getBytes(UTF_8)) + ".";
  }

  /** Keeps the notes where the XDG Base Directory Specification puts a user's state. */
  public static void keepInHome() {
    // Setting XDG_STATE_HOME: where a publisher notes the last version's number, to notice a disk
    // that was rolled back. By default `~/.local/state`. Keep it writable, lasting and off the
    // store's disk.
    String state = System.getenv("XDG_STATE_HOME");
    if (state == null || !state.startsWith("/")) {
      state = System.getProperty("user.home") + "/.local/state";
    }
    try {
      // The home of a user without a name is "?".
      keepIn(state.startsWith("/") ? Path.of(state, "deltaforge", "published") : null);
    } catch (InvalidPathException notInThisLocale) {
      keepIn(null);
    }
  }

  /** Says where stores that are opened from now on keep their notes, or null for nowhere. */
  public static void keepIn(Path folder) {
    folderOfProcess = folder;
  }

  /** Returns the highest number that was noted, or -1. */
  synchronized long highest() {
    List<Long> numbers = numbers(Pattern.quote(prefix));
    numbers.forEach(number -> noted = Math.max(noted, number));
    // Those of processes that were killed, or that worked side by side.
    numbers.stream().filter(number -> number < noted).forEach(this::forget);
    return noted;
  }

  /** Returns what was noted at this location, by the store's original and by all its backups. */
  List<Long> numbersOfPlace() {
    return numbers(Pattern.quote(prefixOfPlace) + "([0-9a-f-]{36}\\.)?");
  }

  synchronized void note(long number) {
    if (folder == null || number <= noted) {
      return;
    }
    try {
      if (!Files.isDirectory(folder)) {
        Files.createDirectories(folder);
      }
      Files.createFile(folder.resolve(prefix + number));
      forget(noted);
      noted = number;
    } catch (IOException e) {
      // The note before it stays, as on a full disk.
    }
  }

  private void forget(long number) {
    try {
      Files.deleteIfExists(folder.resolve(prefix + number));
    } catch (IOException e) {
      // Only the highest counts.
    }
  }

  private List<Long> numbers(String start) {
    if (folder == null) {
      return List.of();
    }
    Pattern note = Pattern.compile(start + "[0-9]{1,16}");
    try (Stream<Path> files = Files.list(folder)) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(note.asMatchPredicate())
          .map(name -> name.substring(name.lastIndexOf('.') + 1))
          .map(Long::valueOf)
          .toList();
    } catch (IOException | UncheckedIOException none) {
      return List.of();
    }
  }
}
