package dev.deltaforge.engine.task;

import java.io.Serializable;
import java.util.List;

/**
 * Tasks that run side by side, at most one in each shard.
 *
 * @param number where blocks for it are sent. Numbers are below {@link #LIMIT} and may be skipped.
 *     A stage that sends nothing may be run again with other tasks, and gets the same blocks
 * @param sendsTo the later stages that its tasks may send to
 */
public record Stage<R extends Serializable>(
    int number, String name, List<Integer> sendsTo, List<? extends Task<R>> tasks) {
  public static final int LIMIT = 4096;
}
