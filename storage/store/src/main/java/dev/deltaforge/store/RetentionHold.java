package dev.deltaforge.store;

import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.metadata.RetentionState;
import dev.deltaforge.store.metadata.StoreLogs;
import dev.deltaforge.store.metadata.VersionLog;

/**
 * Keeps a clean-up that is given no rule from expiring anything, in two stores whose own rule would
 * mislead it. The first server to start on such a store ends that.
 *
 * <p>In a backup, ages count from the original's times, so its first run would expire the version
 * that it was restored for. And an earlier release did not record its rule, so the default would
 * expire the further versions that it was told to keep.
 */
record RetentionHold(Storage storage, StoreLogs logs) {
  private static final String ENDED = Folders.LOGS + "/retention-known";

  boolean applies(RetentionState state) {
    return (state.policy() == null ? wasToldToKeepMore(state) : isCopyThatKeepsByAge(state))
        && storage.status(ENDED).isEmpty();
  }

  void end() {
    if (applies(logs.retentionState().known())) {
      storage.putIfAbsent(ENDED, new byte[0]);
    }
  }

  private boolean isCopyThatKeepsByAge(RetentionState state) {
    return state.policy().ageMillis() > 0 && storage.status(logs.backupBegan()).isPresent();
  }

  private boolean wasToldToKeepMore(RetentionState state) {
    VersionLog versions = logs.versions();
    long oldest = Math.max(versions.after(0), state.oldestKept());
    long oneTooMany = versions.step(oldest, state.policyOrDefault().versions());
    return oneTooMany <= versions.peek() && versions.predatesFormatFour(oneTooMany);
  }
}
