package dev.deltaforge.errors;

import java.util.regex.Pattern;

/** Knows the system's words for a disk that is out of blocks or inodes. Java has no type for it. */
public final class NoRoom {
  /** The start script has the system's messages in English. */
  private static final Pattern WORDS = Pattern.compile("No space left|quota exceeded");

  private NoRoom() {}

  /** Returns whether the failure's message names a full disk as the cause. */
  public static boolean explains(Throwable failure) {
    return WORDS.matcher(String.valueOf(failure.getMessage())).find();
  }
}
