package dev.deltaforge.formats.ingest;

import dev.deltaforge.api.graph.Graph;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.report.ProgressTracker;
import dev.deltaforge.engine.report.ShardRunner;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.engine.task.Task;
import dev.deltaforge.engine.task.TaskContext;
import dev.deltaforge.engine.watch.TaskMonitor;
import dev.deltaforge.errors.BatchRefusedException;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.formats.parse.HelperThreads;
import dev.deltaforge.formats.parse.ParsedFile;
import dev.deltaforge.formats.parse.Parser;
import dev.deltaforge.formats.parse.Parser.ParseConfig;
import dev.deltaforge.formats.source.FileSource;
import dev.deltaforge.formats.stream.BufferPool;
import dev.deltaforge.formats.stream.HeapLimits;
import java.io.Serializable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;

/** Parses some consecutive files of a batch, on whichever machine a runner chooses. */
record ParseTask(int shard, String input, ParseConfig config, List<FileSource> files)
    implements Task<ParseTask.Result> {

  /** A refusal is a result, not a failure, so that the first in file order is reported. */
  record Result(int shard, List<ParsedFile> files, String refusal) implements Serializable {}

  /**
   * Parses the files in groups of about equal size, and returns each file's parts.
   *
   * @param here parses a group that a task has refused by its machine's clock alone
   */
  static List<ParsedFile> runAll(
      Runner runner,
      JobCode job,
      String input,
      ParseConfig config,
      List<FileSource> files,
      Function<List<FileSource>, List<ParsedFile>> here) {
    long bytes = files.stream().mapToLong(FileSource::size).sum();
    runner.growTo(bytes);
    Runner all = runner.large();
    int shards = all.shards(bytes, files.size());
    List<ParseTask> tasks = new ArrayList<>();
    NavigableMap<Integer, List<FileSource>> groups = groupsOf(files, shards);
    groups.forEach((shard, own) -> tasks.add(new ParseTask(shard, input, config, own)));
    ShardRunner shardRunner = new ShardRunner(all, job, ProgressTracker.unwatched());
    List<ParsedFile> parsed = new ArrayList<>();
    for (Result result : shardRunner.run("ingest", shards, tasks).results()) {
      if (result.refusal() == null) {
        parsed.addAll(result.files());
      } else if (BatchRefusedException.restsOnAClock(result.refusal())) {
        parsed.addAll(here.apply(groups.get(result.shard())));
      } else {
        throw new BatchRefusedException(ErrorCode.BAD_INPUT, result.refusal());
      }
    }
    return parsed;
  }

  /** Cuts the files into at most so many runs of about equal size, and numbers those in order. */
  static <F extends FileSource> NavigableMap<Integer, List<F>> groupsOf(List<F> files, int count) {
    long bytes = files.stream().mapToLong(FileSource::size).sum();
    NavigableMap<Integer, List<F>> groups = new TreeMap<>();
    long before = 0;
    for (F file : files) {
      int group = (int) ((before + file.size() / 2) * count / (bytes + 1));
      groups.computeIfAbsent(group, first -> new ArrayList<>()).add(file);
      before += file.size();
    }
    return groups;
  }

  @Override
  public boolean runsJobCode() {
    return true;
  }

  @Override
  public Result run(TaskContext context) {
    Graph graph = context.graph();
    TaskMonitor.current().uses(graph.loader());
    Input<?> declared =
        graph.inputs().stream().filter(it -> it.name().equals(input)).findAny().get();
    ClassLoader loader = graph.loader();
    BufferPool buffers =
        new BufferPool(context.memoryBytes(), Duration.ZERO, HeapLimits.ofThisProcess());
    try (HelperThreads alone = new HelperThreads(1)) {
      return new Result(
          shard,
          new Parser(declared, loader, config, context.files(), buffers, alone).parse(files),
          null);
    } catch (DeltaForgeException e) {
      if (!(e instanceof BatchRefusedException)) {
        throw e;
      }
      return new Result(shard, List.of(), e.getMessage());
    }
  }
}
