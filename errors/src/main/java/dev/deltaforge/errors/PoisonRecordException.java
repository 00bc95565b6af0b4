package dev.deltaforge.errors;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The job's maps failed on particular input records, and would do so again. It is never thrown for
 * the failure of a reducer, which depends on many records, nor for that of a machine or a disk.
 */
public final class PoisonRecordException extends DeltaForgeException {
  /** One failure names no more than this many records. There may then be others. */
  public static final int MOST_RECORDS = 100;

  /** What can be done about any record that stops a run. */
  public static final String ADVICE =
      "Fix the job, or submit a batch that replaces or deletes the record at fault.";

  /** Starts the command in the message. A caller who knows the target may fill it in. */
  public static final String COMMAND = "deltaforge quarantine TARGET";

  private static final long serialVersionUID = 1;
  private static final int MOST_KEYS_IN_MESSAGE = 5;
  private static final Pattern UNPRINTABLE = Pattern.compile("[\\p{C}\\p{Zl}\\p{Zp}]");

  private final FailedRecord[] records;

  /** Names at least one record. The cause, which may be null, belongs to the first. */
  public PoisonRecordException(List<FailedRecord> records, Throwable cause) {
    this(records, cause, "");
  }

  /** As the other constructor, with one more sentence in the message. */
  public PoisonRecordException(List<FailedRecord> records, Throwable cause, String remark) {
    super(
        ErrorCode.USER_CODE,
        (describe(records) + " " + remark).strip() + command(records.get(0)),
        cause);
    this.records = records.toArray(FailedRecord[]::new);
  }

  public List<FailedRecord> records() {
    return List.of(records);
  }

  /** Returns whether it names as many records as it can, so that there may be others. */
  public boolean isFull() {
    return records.length >= MOST_RECORDS;
  }

  /** Returns a failure that names the records of both, up to {@link #MOST_RECORDS}. */
  public PoisonRecordException plus(PoisonRecordException other) {
    return new PoisonRecordException(
        Stream.concat(Stream.of(records), Stream.of(other.records))
            .distinct()
            .limit(MOST_RECORDS)
            .toList(),
        getCause());
  }

  private static String describe(List<FailedRecord> records) {
    FailedRecord first = records.get(0);
    return """
        The job failed in step '%s'%s, at key %s: %s.%s Nothing was published, and the batches \
        stay pending. %s"""
        .formatted(
            first.step(),
            first.retraction() ? ", while retracting the old record" : "",
            first.key(),
            first.detail(),
            others(records.subList(1, records.size())),
            ADVICE);
  }

  /**
   * A key is input, and the command will be pasted into a shell. So its fields are quoted. By then
   * the key may have a sound record, so the command names the revision.
   */
  private static String command(FailedRecord record) {
    List<String> key = record.keyFields();
    boolean printable =
        !key.isEmpty()
            && !key.get(0).startsWith(FailedRecord.KEY_HASH)
            && key.stream().noneMatch(UNPRINTABLE.asPredicate());
    return "\nTo publish without that record, quarantine it and run again:\n  %s --input %s --fingerprint %s %s%s"
        .formatted(
            COMMAND,
            quoted(record.input()),
            record.fingerprint(),
            printable && key.stream().anyMatch(field -> field.startsWith("-")) ? "-- " : "",
            printable
                ? key.stream().map(PoisonRecordException::quoted).collect(Collectors.joining(" "))
                : FailedRecord.hashedKey(record.keyHex()));
  }

  /** Returns a word as a POSIX shell needs it. */
  public static String quoted(String word) {
    return word.matches("[\\w./:,@+=-]+") ? word : "'" + word.replace("'", "'\\''") + "'";
  }

  private static String others(List<FailedRecord> others) {
    if (others.isEmpty()) {
      return "";
    }
    return " It also failed on %s%d more: %s%s"
        .formatted(
            others.size() + 1 == MOST_RECORDS ? "at least " : "",
            others.size(),
            others.stream()
                .limit(MOST_KEYS_IN_MESSAGE)
                .map(FailedRecord::key)
                .collect(Collectors.joining(", ")),
            others.size() > MOST_KEYS_IN_MESSAGE ? ", …" : ".");
  }
}
