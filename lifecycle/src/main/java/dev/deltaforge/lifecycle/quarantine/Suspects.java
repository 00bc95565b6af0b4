package dev.deltaforge.lifecycle.quarantine;

import dev.deltaforge.errors.FailedRecord;
import java.util.List;

/**
 * The records that were blamed for a death or for their time in a run that then failed. Each costs
 * several processes or budgets to find, so the next run on the same version starts from them. They
 * are no verdict: all get their second chance. Thread-safe.
 */
public final class Suspects {
  private String run = "";
  private List<FailedRecord> records = List.of();

  /** {@code name} tells the version and the job. */
  synchronized List<FailedRecord> of(String name) {
    return run.equals(name) ? records : List.of();
  }

  synchronized void keep(String name, List<FailedRecord> found) {
    run = name;
    records = found;
  }
}
