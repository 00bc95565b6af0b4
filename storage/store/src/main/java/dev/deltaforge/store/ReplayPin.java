package dev.deltaforge.store;

import dev.deltaforge.store.metadata.StoreLogs;

/**
 * Keeps what a replay reads from a store that goes on publishing: the files of its batches, and its
 * kept versions. A store of an earlier format gets no pin, which would shut out its servers.
 */
public final class ReplayPin implements AutoCloseable {
  private Pin pin;
  private RenewingPin renewals;

  ReplayPin(Store store, StoreLogs logs) {
    // The oldest version may expire just before its pin.
    while (!logs.hasEarlierFormat() && (pin == null || pin.version() < store.kept().oldest())) {
      close();
      pin = store.kept().oldestWithBatches();
      renewals = new RenewingPin(pin);
    }
  }

  /** Ends the pin in a store that has got it with a copy of the logs. */
  public void endIn(Store copy) {
    if (pin != null) {
      copy.history().end(pin);
    }
  }

  @Override
  public void close() {
    if (renewals != null) {
      renewals.close();
    }
  }
}
