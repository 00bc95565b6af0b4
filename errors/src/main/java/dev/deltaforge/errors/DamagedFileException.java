package dev.deltaforge.errors;

/** A file that the store names is missing, cut short or fails its checksum. */
public final class DamagedFileException extends DeltaForgeException {
  private static final long serialVersionUID = 1;

  private final String path;

  public DamagedFileException(String path, String problem) {
    super(ErrorCode.DAMAGED_FILE, "The file %s is damaged: %s.".formatted(path, problem));
    this.path = path;
  }

  /** Adds a sentence to what was found. */
  public DamagedFileException(DamagedFileException found, String sentence) {
    this(found.path, found.getMessage() + " " + sentence, found);
  }

  private DamagedFileException(String path, String message, Throwable cause) {
    super(ErrorCode.DAMAGED_FILE, message, cause);
    this.path = path;
  }

  /** Repeats a finding that was written down, given its whole message. */
  public static DamagedFileException of(String path, String message) {
    return new DamagedFileException(path, message, null);
  }

  /** Returns the file's path within the store. */
  public String path() {
    return path;
  }
}
