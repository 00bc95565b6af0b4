package dev.deltaforge.hdfs;

import dev.deltaforge.hdfs.SpeculativeWrite.Piece;
import dev.deltaforge.hdfs.SpeculativeWrite.Then;
import dev.deltaforge.store.io.Folders;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Writes whole files under hidden names, from which one rename puts them in place. A folder may
 * have one such file opened ahead. After a crash that stays as any staged file does. Thread-safe.
 */
final class StagedFiles {
  /** An open file keeps a thread on each of its DataNodes. */
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(30);

  private final HedgedWrites hedged;
  private final Map<String, OpenedAhead> byFolder = new ConcurrentHashMap<>();

  StagedFiles(HedgedWrites hedged) {
    this.hedged = hedged;
  }

  void expect(String path, byte[] start) {
    byFolder.computeIfAbsent(
        Folders.parentOf(path),
        folder -> {
          OpenedAhead ahead = hedged.openAhead(SpeculativeWrite.stagingName(path), start);
          CompletableFuture.delayedExecutor(
                  LONGEST_WAIT.toMillis(), TimeUnit.MILLISECONDS, Runnable::run)
              .execute(() -> discard(folder, ahead));
          return ahead;
        });
  }

  /** Returns a finished file in the folder of {@code path}. */
  SyncedFile write(String path, byte[] content) throws IOException {
    String folder = Folders.parentOf(path);
    Optional<OpenedAhead> ahead =
        Optional.ofNullable(byFolder.get(folder))
            .filter(it -> it.fits(content, content.length) && byFolder.remove(folder, it))
            // It may have found no folder, which need not be so any more.
            .filter(it -> !it.hasFailed());
    String name = ahead.map(OpenedAhead::path).orElseGet(() -> SpeculativeWrite.stagingName(path));
    return hedged.write(name, ahead, new Piece(0, content, content.length, Then.FINISH));
  }

  void discardAll() {
    byFolder.forEach(this::discard);
  }

  private void discard(String folder, OpenedAhead ahead) {
    if (byFolder.remove(folder, ahead)) {
      ahead.discard();
    }
  }
}
