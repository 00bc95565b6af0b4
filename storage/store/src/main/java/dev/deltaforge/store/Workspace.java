package dev.deltaforge.store;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.store.io.Storage;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The folders of one upload or draft. Each is made when it is first asked for, and only once. */
final class Workspace {
  private static final Logger LOG = LoggerFactory.getLogger(Workspace.class);

  private final Storage storage;
  private final List<String> made = new ArrayList<>();
  private boolean mayBeNamed;

  Workspace(Storage storage) {
    this.storage = storage;
  }

  synchronized String made(String folder) {
    if (!made.contains(folder)) {
      storage.prepare(folder);
      made.add(folder);
    }
    return folder;
  }

  /** Has a file that is about to be created deleted with the folders. */
  synchronized void note(String file) {
    made.add(file);
  }

  /** Says whether a log entry names these files, or might come to. */
  synchronized void mayBeNamed(boolean named) {
    mayBeNamed = named;
  }

  synchronized boolean mayBeNamed() {
    return mayBeNamed;
  }

  /** Deletes the folders, if surely nothing names them. A failure only leaves them to clean-up. */
  synchronized void tidy() {
    if (!mayBeNamed && !made.isEmpty()) {
      try {
        storage.delete(made);
      } catch (DeltaForgeException e) {
        LOG.warn("Left {} to a later clean-up: {}", made, e.getMessage());
      }
    }
  }
}
