package dev.deltaforge.engine.operator;

import dev.deltaforge.engine.shuffle.Shards;
import dev.deltaforge.engine.task.Thresholds;
import dev.deltaforge.zset.Segment;
import java.io.Serializable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/**
 * One shard's share of what a run starts from.
 *
 * @param full whether derived sets start empty, so that all kept input is to be mapped
 * @param saved the segments that hold the shard's rows, by set
 * @param configs by channel, what each {@link Coordinator} tells its operator
 * @param tasksAtOnce in an external stage, among how many tasks the calls are shared; otherwise 0
 */
public record ShardInput(
    Thresholds thresholds,
    Shards shards,
    int shard,
    boolean full,
    Map<String, List<Segment>> saved,
    Map<Integer, Serializable> configs,
    int tasksAtOnce)
    implements Serializable {
  public ShardInput mapConfigs(UnaryOperator<Serializable> change) {
    Map<Integer, Serializable> changed = new HashMap<>(configs);
    changed.replaceAll((channel, config) -> change.apply(config));
    return with(changed, tasksAtOnce);
  }

  public ShardInput inWaveOf(int tasks) {
    return with(configs, tasks);
  }

  private ShardInput with(Map<Integer, Serializable> told, int tasks) {
    return new ShardInput(thresholds, shards, shard, full, saved, told, tasks);
  }
}
