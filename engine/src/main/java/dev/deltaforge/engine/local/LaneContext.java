package dev.deltaforge.engine.local;

import dev.deltaforge.engine.task.EarlyFiles;
import dev.deltaforge.engine.task.TaskContext;
import dev.deltaforge.zset.BlockCache;
import dev.deltaforge.zset.io.FileIO;
import java.nio.file.Path;
import java.util.Optional;

/** The part of an attempt's context that comes from its host. */
public abstract class LaneContext implements TaskContext {
  private final TaskHost.Lane lane;

  protected LaneContext(TaskHost.Lane lane) {
    this.lane = lane;
  }

  @Override
  public final FileIO files() {
    return lane.files();
  }

  @Override
  public final Optional<EarlyFiles> earlyFiles() {
    return Optional.of(lane.earlyFiles());
  }

  @Override
  public final BlockCache lookupCache() {
    return lane.lookupCache();
  }

  @Override
  public final long memoryBytes() {
    return lane.taskMemory();
  }

  @Override
  public final Path scratch() {
    return lane.scratch();
  }
}
