package dev.deltaforge.lifecycle.costly;

import dev.deltaforge.engine.operator.GroupCursor;
import dev.deltaforge.engine.operator.ShardScan;
import dev.deltaforge.engine.report.ShardRunner;
import dev.deltaforge.engine.run.Run;
import dev.deltaforge.engine.shuffle.Shards;
import dev.deltaforge.engine.state.Destination;
import dev.deltaforge.engine.state.SetNames.AnswerSets;
import dev.deltaforge.engine.state.SetWriter;
import dev.deltaforge.engine.state.StateEdit;
import dev.deltaforge.engine.state.StateEdit.Addition;
import dev.deltaforge.engine.state.TaskFiles;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.engine.task.Task;
import dev.deltaforge.engine.task.TaskContext;
import dev.deltaforge.store.model.State;
import dev.deltaforge.zset.Segment;
import dev.deltaforge.zset.SegmentReader;
import dev.deltaforge.zset.ZSetCursor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Runs an {@link AnswerPass} as one stage, before or after the run's own stages. */
record AnswerPassRunner(Run run, Destination destination) {
  /** Returns the state with all that the pass wrote, given the segments of its inputs by name. */
  State apply(String name, AnswerPass pass, Map<String, List<Segment>> inputs, State state) {
    long bytes = Segment.bytesOf(inputs.get(AnswerPass.KEYS));
    Runner place = run.runner().placeFor(bytes);
    Shards shards = new Shards(place.shards(bytes, run.partitions()), run.partitions());
    long segmentBytes = run.runner().thresholds().compaction().segmentBytes();
    List<PassTask> tasks = new ArrayList<>();
    for (int shard = 0; shard < shards.count(); shard++) {
      Map<String, List<Segment>> share = within(shards.first(shard), shards.last(shard), inputs);
      if (!share.get(AnswerPass.KEYS).isEmpty()) {
        tasks.add(new PassTask(shard, shards, pass, share, destination, segmentBytes));
      }
    }
    if (tasks.isEmpty()) {
      return state;
    }
    StateEdit edit = new StateEdit(state);
    ShardRunner shardRunner = new ShardRunner(place, run.job(), run.tracker());
    for (List<Addition> written : shardRunner.run(name, shards.count(), tasks).results()) {
      written.forEach(added -> edit.add(added.set(), List.of(added.segment())));
    }
    return edit.finish();
  }

  private static Map<String, List<Segment>> within(
      int first, int last, Map<String, List<Segment>> inputs) {
    Map<String, List<Segment>> share = new HashMap<>(inputs);
    share.replaceAll((name, all) -> all.stream().filter(it -> it.overlaps(first, last)).toList());
    return share;
  }

  private record PassTask(
      int shard,
      Shards shards,
      AnswerPass pass,
      Map<String, List<Segment>> inputs,
      Destination destination,
      long segmentBytes)
      implements Task<ArrayList<Addition>> {
    @Override
    public ArrayList<Addition> run(TaskContext context) {
      Map<String, SetWriter> writers = new HashMap<>();
      try (SegmentReader reader = new SegmentReader(context.files());
          TaskFiles files = new TaskFiles(context.files(), destination, shard, segmentBytes)) {
        visitKeys(new OpenShard(reader, inputs, files, writers), context);
        ArrayList<Addition> written = new ArrayList<>();
        writers.forEach(
            (set, writer) -> writer.finish().forEach(it -> written.add(new Addition(set, it))));
        files.finish();
        return written;
      }
    }

    private void visitKeys(AnswerPass.Shard open, TaskContext context) {
      Consumer<GroupCursor> visitor = pass.open(open);
      var rows = new ShardScan(open.read(AnswerPass.KEYS), shards.first(shard), shards.last(shard));
      for (GroupCursor keys = new GroupCursor(rows, AnswerSets.KEYS.shape()); keys.nextKey(); ) {
        context.checkWanted();
        visitor.accept(keys);
      }
    }
  }

  private record OpenShard(
      SegmentReader reader,
      Map<String, List<Segment>> inputs,
      TaskFiles files,
      Map<String, SetWriter> writers)
      implements AnswerPass.Shard {
    @Override
    public ZSetCursor read(String input) {
      return reader.set(inputs.getOrDefault(input, List.of()));
    }

    @Override
    public SetWriter changes(String set) {
      return writers.computeIfAbsent(set, files::writer);
    }
  }
}
