package dev.deltaforge.engine.job;

import com.dynatrace.hash4j.hashing.Hashing;
import java.io.Serializable;
import java.util.Optional;

/**
 * Identifies the function by which a job reads one input. The names are stored as JSON.
 *
 * @param hash covers all that the function's results can depend on, or is 0 without a function
 * @param since the deployment that last replaced or removed a function of the input, or 0. Fetches
 *     from before it may have been taken for an earlier record, under the earlier function
 */
public record InputFunction(long hash, long since) implements Serializable {
  public static final InputFunction NONE = new InputFunction(0, 0);

  /**
   * What a function's results depend on besides its own code. Raise the last number whenever a
   * release changes what the API's classes give a function, or which results it encodes alike.
   */
  public static final String PLATFORM = "Java " + Runtime.version().feature() + " (API 1)";

  /** Returns that of a job's input. A job that was never deployed is known by its identity. */
  public static InputFunction of(JobCode job, String input) {
    InputFunction bound = JobBinding.of(job).inputs().get(input);
    if (bound != null) {
      return bound;
    }
    return job.hasInput(input) && job.input(Optional.of(input)).reading().isPresent()
        ? new InputFunction(Hashing.xxh3_64().hashCharsToLong(job.identity()), 0)
        : NONE;
  }

  public boolean exists() {
    return hash != 0;
  }

  /** Returns whether the store may keep another record than the last that was sent for a key. */
  public boolean mayHaveIgnoredNoise() {
    return !equals(NONE);
  }
}
