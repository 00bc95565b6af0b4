package dev.deltaforge.engine.run;

import dev.deltaforge.api.graph.ContextLoader;
import dev.deltaforge.api.graph.Graph;
import dev.deltaforge.engine.job.Dependencies;
import dev.deltaforge.engine.job.JobLoader;
import dev.deltaforge.engine.operator.Operator;
import dev.deltaforge.engine.operator.OperatorContext;
import dev.deltaforge.engine.operator.OperatorContext.FreshCopy;
import dev.deltaforge.engine.operator.OperatorStats;
import dev.deltaforge.engine.operator.PrefetchingCursor;
import dev.deltaforge.engine.operator.ShardInput;
import dev.deltaforge.engine.plan.Plan;
import dev.deltaforge.engine.shuffle.Channel.ChannelInput;
import dev.deltaforge.engine.shuffle.Channel.ChannelOutput;
import dev.deltaforge.engine.shuffle.ShuffleReader;
import dev.deltaforge.engine.shuffle.ShuffleWriter;
import dev.deltaforge.engine.state.Destination;
import dev.deltaforge.engine.state.SetNames.AnswerSets;
import dev.deltaforge.engine.state.StateEdit.Addition;
import dev.deltaforge.engine.state.TaskFiles;
import dev.deltaforge.engine.task.AttemptLog;
import dev.deltaforge.engine.task.Spool;
import dev.deltaforge.engine.task.Task;
import dev.deltaforge.engine.task.TaskContext;
import dev.deltaforge.engine.task.Thresholds;
import dev.deltaforge.engine.task.Workflow;
import dev.deltaforge.engine.watch.TaskMonitor;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.RequestMeter;
import dev.deltaforge.zset.BlockCache;
import dev.deltaforge.zset.Digest;
import dev.deltaforge.zset.Segment;
import dev.deltaforge.zset.SegmentReader;
import java.io.Serializable;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/**
 * Runs the operators of one stage over one shard, one after another.
 *
 * @param defersWrites whether small files go to the last stage, as {@link DeferredWrites}
 * @param replays in a backfill, the operators that take part, by channel; otherwise none
 * @param limit beyond which it throws a {@link FanOutException}
 */
record StageTask(
    int stage,
    boolean mapsRecords,
    ShardInput shardInput,
    Destination destination,
    boolean defersWrites,
    Map<Integer, OperatorBackfill> replays,
    RowLimit limit)
    implements Task<StageTask.TaskResult> {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  StageTask(
      int stage,
      boolean mapsRecords,
      ShardInput shardInput,
      Destination destination,
      boolean defersWrites) {
    this(stage, mapsRecords, shardInput, destination, defersWrites, Map.of(), RowLimit.NONE);
  }

  StageTask replaying(Map<Integer, OperatorBackfill> own) {
    return new StageTask(stage, mapsRecords, shardInput, destination, defersWrites, own, limit);
  }

  StageTask within(RowLimit rows) {
    return new StageTask(stage, mapsRecords, shardInput, destination, defersWrites, replays, rows);
  }

  StageTask inWaveOf(int tasks) {
    return new StageTask(
        stage, mapsRecords, shardInput.inWaveOf(tasks), destination, defersWrites, replays, limit);
  }

  @Override
  public int shard() {
    return shardInput.shard();
  }

  @Override
  public TaskResult run(TaskContext context) {
    Graph graph = context.graph();
    return graph.loader() instanceof JobLoader job
        ? job.activity().during(() -> run(context, graph))
        : run(context, graph);
  }

  private TaskResult run(TaskContext context, Graph graph) {
    long wallStart = System.nanoTime();
    RequestMeter.Span requests = RequestMeter.Span.start();
    long cpuStart = cpuNanos();
    TaskMonitor.current().computesWith(graph.loader());
    Plan plan = Plan.of(graph);
    EngineFiles store = EngineFiles.of(context.files());
    Thresholds.Spills spills = shardInput.thresholds().spills();
    long segmentBytes = shardInput.thresholds().compaction().segmentBytes();
    DeferredWrites deferredWrites = new DeferredWrites(context, store, this);
    long memory = context.memoryBytes();
    try (var unused = ContextLoader.set(graph.loader());
        SegmentReader reader = new SegmentReader(store, cacheOf(context)).asPartOfARun();
        TaskFiles files = deferredWrites.newFiles(destination, shard(), segmentBytes);
        Spool spool = new Spool(context.scratch(), new AtomicLong(memory / 8))) {
      if (hasExternalEffects() && context.isRetry()) {
        // If clean-up has taken the run's folder, each retry would pay for the calls again.
        files.checkFolder();
      }
      List<Addition> copies = deferredWrites.saveReceived(files);
      ShuffleReader shuffleReader =
          new ShuffleReader(deferredWrites.rowBlocks(), shard(), memory, spool, spills);
      ShuffleWriter shuffleWriter =
          new ShuffleWriter(
              context,
              plan.planNodes(),
              shardInput.shards(),
              stage,
              shuffleReader,
              shardInput.thresholds());
      Function<Plan.PlanNode, OperatorContext> newContext =
          planNode ->
              new OperatorContext(
                      planNode.operator().name(),
                      planNode.channel(),
                      shardInput,
                      reader,
                      files,
                      shuffleWriter,
                      spool,
                      memory,
                      plan::channelIds)
                  .withFreshCopies(() -> freshCopy(graph, planNode.channel()))
                  .withCallPermit(context::mayCall);
      RowMeter meter = new RowMeter(limit, shardInput, shuffleWriter, context::checkWanted);
      List<TaskResult.OfStep> steps =
          runSteps(plan, shuffleReader, shuffleWriter, meter, newContext);
      Map<Integer, ChannelOutput> sent = shuffleWriter.finish();
      files.finish();
      Map<String, String> inputFiles = deferredWrites.awaitInputFiles();
      boolean sendsRows = sent.values().stream().anyMatch(rows -> !rows.shards().isEmpty());
      if (!sendsRows) {
        // The run may end here, and should not need another stage only to save a file.
        deferredWrites.saveBuffered();
      }
      Set<String> deferred =
          deferredWrites.send(plan.savingStage(), shard(), TaskResult.writtenBy(steps));
      if (sendsRows && !destination.isDryRun()) {
        deferredWrites.openAhead(filesToCome(plan, files, deferred, context));
      }
      long wall = System.nanoTime() - wallStart;
      long cpu = cpuNanos() - cpuStart;
      return new TaskResult(
          stage,
          shard(),
          steps,
          sent,
          shuffleWriter.survivingShare(),
          deferred,
          copies,
          inputFiles,
          Dependencies.Report.of(graph),
          reader.bytesRead(),
          cpu,
          wall,
          store.reading().nanos(),
          store.writing().nanos(),
          requests.end());
    }
  }

  /**
   * A shard whose keys have changed will keep records and state, and deferred state needs a file.
   */
  private List<String> filesToCome(
      Plan plan, TaskFiles files, Set<String> deferred, TaskContext context) {
    if (plan.roleOf(stage) == Operator.Role.FINDS_KEYS && !context.inbox().isEmpty()) {
      return List.of(files.newInputPath(), files.newStatePaths().get(0));
    }
    return deferred.stream().anyMatch(Folders::isDerived) ? files.newStatePaths() : List.of();
  }

  /**
   * A full run, as in a repair or a verification, trusts only the files. It also empties the cache,
   * which gives the indexes' heap back and lets the next run see any damage that is left.
   */
  private BlockCache cacheOf(TaskContext context) {
    BlockCache cache = context.lookupCache();
    if (shardInput.full()) {
      cache.clear();
      return BlockCache.NONE;
    }
    // Of a destination, only the folders are the same for all of a run's tasks. A dry run has none.
    if (!destination.isDryRun()) {
      cache.beginRun(destination.stateFolder());
    }
    return cache;
  }

  @Override
  public boolean runsJobCode() {
    return true;
  }

  @Override
  public boolean hasExternalEffects() {
    return shardInput.tasksAtOnce() > 0 && !destination.isDryRun();
  }

  /** Runs the stage's own operators, and any later one whose rows have stayed in this task. */
  private List<TaskResult.OfStep> runSteps(
      Plan plan,
      ShuffleReader shuffleReader,
      ShuffleWriter shuffleWriter,
      RowMeter meter,
      Function<Plan.PlanNode, OperatorContext> newContext) {
    List<TaskResult.OfStep> steps = new ArrayList<>();
    for (Plan.PlanNode planNode : plan.runBy(stage)) {
      shuffleWriter.flush(planNode.channel());
      boolean takesPart = replays.isEmpty() || replays.containsKey(planNode.channel());
      if ((takesPart && planNode.stage() == stage) || shuffleReader.has(planNode.channel())) {
        steps.add(run(planNode, shuffleReader, newContext.apply(planNode), meter));
      }
    }
    return steps;
  }

  private TaskResult.OfStep run(
      Plan.PlanNode planNode,
      ShuffleReader shuffleReader,
      OperatorContext context,
      RowMeter meter) {
    long cpuStart = cpuNanos();
    ChannelInput delta =
        shuffleReader.open(
            planNode.channel(),
            planNode.listKey(),
            shardInput.thresholds().lists(),
            rows -> PrefetchingCursor.over(rows, planNode.operator(), context));
    meter.watch(planNode.operator().name(), delta, context);
    OperatorBackfill replay = replays.get(planNode.channel());
    Map<String, List<Segment>> written;
    if (replay == null) {
      planNode.operator().run(delta, context);
      written = context.finish();
    } else {
      written = replay.run(planNode.operator(), delta, context);
    }
    return new TaskResult.OfStep(
        planNode.channel(),
        delta.digest(),
        delta.count(),
        written,
        context.stats(),
        context.reported(),
        cpuNanos() - cpuStart);
  }

  private static Optional<FreshCopy> freshCopy(Graph graph, int channel) {
    return JobLoader.afresh(graph)
        .map(
            fresh ->
                new FreshCopy(Plan.of(fresh).planNodes().get(channel).operator(), fresh.loader()));
  }

  private static long cpuNanos() {
    return THREADS.getCurrentThreadCpuTime();
  }

  /**
   * What one attempt received, wrote and sent. Its files count only together with its digests.
   *
   * @param survivingShare of the rows that its steps sent, those that no other row cancelled
   * @param deferred the files of its steps that were sent to the last stage instead of the store
   * @param copies the segments that it saved for earlier stages
   * @param inputFiles for each deferred file of kept input that it was sent, the durable file with
   *     those bytes: mostly the same one
   * @param asked what the job's modules have asked of their bundle
   * @param requests null unless the process uses an object store
   */
  record TaskResult(
      int stage,
      int shard,
      List<OfStep> steps,
      Map<Integer, ChannelOutput> sent,
      double survivingShare,
      Set<String> deferred,
      List<Addition> copies,
      Map<String, String> inputFiles,
      Dependencies.Report asked,
      long bytesRead,
      long cpuNanos,
      long wallNanos,
      long readNanos,
      long writeNanos,
      RequestMeter.Span requests)
      implements Serializable, Workflow.Sender, Workflow.Caller, AttemptLog.Measured {

    @Override
    public boolean hasFailedCalls() {
      for (OfStep step : steps) {
        if (step.reported() instanceof DeltaForgeException failure
            && failure.code() == ErrorCode.UNAVAILABLE) {
          return true;
        }
      }
      return false;
    }

    @Override
    public boolean savesAnswers() {
      return writtenBy(steps).stream().anyMatch(it -> AnswerSets.holdsAnswers(it.set()));
    }

    @Override
    public Object summaryOfSent() {
      return sent;
    }

    /**
     * One operator's part.
     *
     * @param reported what it tells its coordinator, or null
     */
    record OfStep(
        int channel,
        Digest received,
        long rowsIn,
        Map<String, List<Segment>> written,
        OperatorStats stats,
        Serializable reported,
        long cpuNanos)
        implements Serializable {}

    static List<Addition> writtenBy(List<OfStep> steps) {
      return steps.stream()
          .flatMap(step -> step.written().entrySet().stream())
          .flatMap(
              set -> set.getValue().stream().map(segment -> new Addition(set.getKey(), segment)))
          .toList();
    }
  }
}
