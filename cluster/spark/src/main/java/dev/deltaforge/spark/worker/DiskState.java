package dev.deltaforge.spark.worker;

import dev.deltaforge.errors.NoRoom;
import dev.deltaforge.store.io.DiskProbe;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.LoggerFactory;

/** Whether a worker's scratch disk takes a new folder, and if not, why. */
public enum DiskState {
  WORKING,
  FULL,
  FAILED;

  /** Writes in {@code folder}, which it makes if need be, and logs a refusal. */
  public static DiskState of(Path folder) {
    try {
      DiskProbe.writeIn(Files.createDirectories(folder));
      return WORKING;
    } catch (IOException e) {
      LoggerFactory.getLogger(DiskState.class)
          .warn("No executor can start until {} takes a new folder: {}", folder, e.toString());
      return NoRoom.explains(e) ? FULL : FAILED;
    }
  }
}
