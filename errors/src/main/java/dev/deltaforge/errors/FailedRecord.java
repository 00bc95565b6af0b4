package dev.deltaforge.errors;

import java.io.Serializable;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;

/**
 * One input record on which the job's maps failed.
 *
 * @param key the key as a person would write it, cut short if it is very long
 * @param keyFields the key as {@code quarantine} takes it, or empty if it cannot be written so
 * @param keyHex the key's encoded bytes, without a partition, in hexadecimal
 * @param fingerprint the fingerprint of the record that was being mapped, in hexadecimal
 * @param step the step that was running, such as {@code map pages}
 * @param retraction true if the kept record was being mapped again to retract its rows, and false
 *     if the record was being mapped to add them
 * @param detail what happened, for a person: the exception, or the limit that was exceeded
 */
public record FailedRecord(
    String input,
    String key,
    List<String> keyFields,
    String keyHex,
    String fingerprint,
    String step,
    boolean retraction,
    Cause cause,
    String detail)
    implements Serializable {

  /** Starts a word that stands for a key which cannot be typed. */
  public static final String KEY_HASH = "key-hash:";

  /** Returns the word that stands for the key with these bytes, which are in hexadecimal. */
  public static String hashedKey(String keyHex) {
    try {
      byte[] hash = MessageDigest.getInstance("SHA-256").digest(HexFormat.of().parseHex(keyHex));
      return KEY_HASH + HexFormat.of().formatHex(hash, 0, 16);
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("Every JDK has SHA-256.", e);
    }
  }

  /** How the record's code failed. */
  public enum Cause {
    /** It threw an exception, or an error such as {@link StackOverflowError}. */
    THREW,
    /** It exhausted the heap. */
    HEAP,
    /** The process that ran it died. */
    EXECUTOR_DIED,
    /** It exceeded the budget of CPU time for one record. */
    TIME
  }
}
