package dev.deltaforge.engine.cost;

import java.io.Serializable;

/**
 * An amount of input: its bytes before compression, and the rows that the job's maps make of it.
 */
public record Volume(long bytes, long rows) implements Serializable {
  public static final Volume NONE = new Volume(0, 0);

  public Volume plus(Volume other) {
    return new Volume(bytes + other.bytes, rows + other.rows);
  }

  public Volume minus(Volume other) {
    return new Volume(bytes - other.bytes, rows - other.rows);
  }

  /** Returns the volume of so many bytes of input like this. */
  public Volume scaledTo(long otherBytes) {
    return new Volume(otherBytes, Math.round((double) otherBytes * rows / Math.max(1, bytes)));
  }
}
