package dev.deltaforge.errors;

/** A file that the store names is missing, cut short or fails its checksum. */
public final class DamagedFileException extends DeltaForgeException {
  private static final long serialVersionUID = 1;

  private final String path;
  private final boolean mayReturn;

  public DamagedFileException(String path, String problem) {
    this(path, "The file %s is damaged: %s.".formatted(path, problem), null, false);
  }

  /** Adds a sentence to what was found. */
  public DamagedFileException(DamagedFileException found, String sentence) {
    this(found.path, found.getMessage() + " " + sentence, found, found.mayReturn);
  }

  private DamagedFileException(String path, String message, Throwable cause, boolean mayReturn) {
    super(ErrorCode.DAMAGED_FILE, message, cause);
    this.path = path;
    this.mayReturn = mayReturn;
  }

  /** For a file that can be computed again, and whose holders are all silent. */
  public static DamagedFileException outOfReach(String path) {
    String message = "The file %s is out of reach: all its holders are silent.".formatted(path);
    return new DamagedFileException(path, message, null, true);
  }

  /** Returns whether the file is only out of reach. */
  public boolean mayReturn() {
    return mayReturn;
  }

  /** Returns the file's path within the store. */
  public String path() {
    return path;
  }
}
