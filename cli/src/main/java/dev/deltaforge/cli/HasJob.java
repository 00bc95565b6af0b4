package dev.deltaforge.cli;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.Storage;

/** Tells the launcher whether {@code init} has finished a store: it exits with 0 if so, or 3. */
public final class HasJob {
  private static final int NO = 3;

  private HasJob() {}

  public static void main(String[] arguments) {
    try {
      Storage storage = Storage.at(arguments[0]);
      System.exit(Store.exists(storage) && Store.open(storage).deployment().isPresent() ? 0 : NO);
    } catch (DeltaForgeException e) {
      System.err.println(e.getMessage());
      System.exit(1);
    }
  }
}
