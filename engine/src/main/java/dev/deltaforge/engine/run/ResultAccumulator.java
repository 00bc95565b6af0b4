package dev.deltaforge.engine.run;

import static dev.deltaforge.protocol.RunReport.seconds;
import static java.util.stream.Collectors.toMap;

import dev.deltaforge.engine.cost.CostModel.RunTiming;
import dev.deltaforge.engine.cost.MapWork;
import dev.deltaforge.engine.input.InputChange;
import dev.deltaforge.engine.input.SourceCoordinator;
import dev.deltaforge.engine.operator.Operator.Role;
import dev.deltaforge.engine.operator.OperatorStats;
import dev.deltaforge.engine.plan.Plan;
import dev.deltaforge.engine.run.StageTask.TaskResult;
import dev.deltaforge.engine.shuffle.Channel.ChannelOutput;
import dev.deltaforge.engine.state.StateEdit;
import dev.deltaforge.engine.state.StateEdit.Addition;
import dev.deltaforge.protocol.RunReport.StageReport;
import dev.deltaforge.protocol.RunReport.StepReport;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.model.State;
import dev.deltaforge.zset.Digest;
import dev.deltaforge.zset.Segment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Adds up the results of the attempts that count, operator by operator. */
final class ResultAccumulator {
  private final Plan plan;
  private final SourceCoordinator<?, ?> source;
  private final List<Account> accounts;
  private final List<StageReport> stages = new ArrayList<>();
  private final Additions additions = new Additions();
  private final StageRows rows;
  private long bytesRead;
  private int mapTasks;
  private long mapNanos;
  private long reduceNanos;

  /** The totals of one operator, over all shards. */
  static final class Account {
    ChannelOutput sent = ChannelOutput.NOTHING;
    Digest received = Digest.EMPTY;
    final OperatorStats stats = new OperatorStats();
    long rowsIn;
    long bytesWritten;
    long cpuNanos;

    private void add(TaskResult.OfStep step) {
      received = received.plus(step.received());
      bytesWritten += step.written().values().stream().mapToLong(Segment::bytesOf).sum();
      bytesWritten += step.stats().otherBytes.values().stream().mapToLong(Long::longValue).sum();
      stats.add(step.stats());
      rowsIn += step.rowsIn();
      cpuNanos += step.cpuNanos();
    }
  }

  ResultAccumulator(Plan plan, SourceCoordinator<?, ?> source) {
    this.plan = plan;
    this.source = source;
    this.rows = new StageRows(plan);
    this.accounts = plan.planNodes().stream().map(planNode -> new Account()).toList();
  }

  void enter(int stage, List<TaskResult> results, long wallNanos) {
    for (TaskResult result : results) {
      result.steps().forEach(step -> accounts.get(step.channel()).add(step));
      rows.enter(result);
      result.sent().forEach((channel, sent) -> of(channel).sent = of(channel).sent.plus(sent));
      additions.enter(result);
      bytesRead += result.bytesRead();
    }
    long cpuNanos = results.stream().mapToLong(TaskResult::cpuNanos).sum();
    if (plan.roleOf(stage) == Role.MAPS_RECORDS) {
      mapTasks = results.size();
      mapNanos = cpuNanos;
    } else if (plan.roleOf(stage) == Role.PROPAGATES) {
      reduceNanos += cpuNanos;
    }
    stages.add(
        StageReport.of(
            plan.nameOf(stage),
            wallNanos,
            cpuNanos,
            results.stream().mapToLong(TaskResult::wallNanos),
            stepReports(stage, results)));
  }

  /**
   * Notes a stage that was stopped. Its tasks have no results, so only the clock's time is known.
   */
  void enterStopped(int stage, int tasks, long wallNanos) {
    double wallS = seconds(wallNanos);
    stages.add(new StageReport(plan.nameOf(stage), wallS, 0, tasks, wallS, wallS, List.of()));
  }

  Account of(int channel) {
    return accounts.get(channel);
  }

  BitSet shardsSentTo(int stage) {
    BitSet shards = new BitSet();
    plan.inStage(stage).forEach(planNode -> shards.or(of(planNode.channel()).sent.shards()));
    if (stage == plan.savingStage()) {
      shards.or(additions.deferringShards());
    }
    return shards;
  }

  Additions additions() {
    return additions;
  }

  /** Returns what was found on the way to the maps. */
  InputChange changes() {
    return source.found();
  }

  /** Returns what the maps did. */
  MapWork mapped() {
    return source.mapped();
  }

  boolean skippedSample() {
    return source.skippedSample();
  }

  RunTiming timing() {
    return new RunTiming(seconds(mapNanos), seconds(reduceNanos), mapTasks);
  }

  StageRows rows() {
    return rows;
  }

  /** Returns the state with all that was written and reported applied to it. */
  State applyTo(State start, Coordinators coordinators) {
    StateEdit edit = new StateEdit(start).addAll(additions.durable());
    coordinators.applyTo(edit);
    edit.moveBlobs(additions.moved);
    return edit.finish();
  }

  /** Returns the size of the new segments and bodies. */
  long bytesWritten() {
    return Segment.bytesOf(written()) + otherBytes().mapToLong(Map.Entry::getValue).sum();
  }

  long filesWritten() {
    return Stream.concat(written().stream().map(Segment::file), otherBytes().map(Map.Entry::getKey))
        .map(file -> additions.moved.getOrDefault(file, file))
        .distinct()
        .count();
  }

  List<StageReport> stages() {
    return List.copyOf(stages);
  }

  long bytesRead() {
    return bytesRead;
  }

  List<Segment> written() {
    return additions.durable().stream().map(Addition::segment).toList();
  }

  private Stream<Map.Entry<String, Long>> otherBytes() {
    return accounts.stream().flatMap(account -> account.stats.otherBytes.entrySet().stream());
  }

  private List<StepReport> stepReports(int stage, List<TaskResult> results) {
    Map<Integer, Account> ran = new HashMap<>();
    results.stream()
        .flatMap(result -> result.steps().stream())
        .forEach(step -> ran.computeIfAbsent(step.channel(), channel -> new Account()).add(step));
    return plan.runBy(stage).stream()
        .filter(planNode -> ran.containsKey(planNode.channel()))
        .filter(planNode -> planNode.operator().label().isPresent())
        .map(planNode -> report(planNode, ran.get(planNode.channel())))
        .toList();
  }

  private static StepReport report(Plan.PlanNode planNode, Account account) {
    return new StepReport(
        planNode.operator().label().orElseThrow(),
        planNode.operator().kind().label(),
        account.rowsIn,
        account.stats.rowsOut,
        seconds(account.cpuNanos),
        account.bytesWritten,
        // The version log keeps it beyond an erasure, so only a key that matters is named.
        account.stats.costliestRows >= Explainer.COSTLY_KEY_ROWS ? account.stats.costliestKey : "",
        account.stats.costliestRows);
  }

  /**
   * The segments that a run's tasks wrote. Those whose writes were deferred count only through the
   * last stage's copies.
   */
  static final class Additions {
    private final List<Addition> durable = new ArrayList<>();
    private final List<Addition> deferred = new ArrayList<>();
    private final List<Addition> copies = new ArrayList<>();
    private final BitSet deferringShards = new BitSet();

    /** The deferred files of kept input that no task has yet found durable, with their segments. */
    private final Map<String, List<Addition>> unsaved = new HashMap<>();

    /** The copies that stand in for such files. */
    private final Map<String, String> moved = new HashMap<>();

    void enter(TaskResult result) {
      for (String file : result.deferred()) {
        if (!Folders.isDerived(file)) {
          unsaved.put(file, new ArrayList<>());
          deferringShards.set(result.shard());
        }
      }
      for (Addition written : TaskResult.writtenBy(result.steps())) {
        String file = written.segment().file();
        if (unsaved.containsKey(file)) {
          unsaved.get(file).add(written);
        } else if (result.deferred().contains(file)) {
          deferred.add(written);
          deferringShards.set(result.shard());
        } else {
          durable.add(written);
        }
      }
      result.inputFiles().forEach(this::enterSaved);
      copies.addAll(result.copies());
      durable.addAll(result.copies());
    }

    private void enterSaved(String file, String saved) {
      for (Addition it : Objects.requireNonNullElse(unsaved.remove(file), List.<Addition>of())) {
        durable.add(new Addition(it.set(), it.segment().inFile(saved)));
      }
      if (!saved.equals(file)) {
        moved.put(file, saved);
      }
    }

    Set<String> unsaved() {
      return unsaved.keySet();
    }

    /** Returns those that are in the store. */
    List<Addition> durable() {
      return durable;
    }

    BitSet deferringShards() {
      return deferringShards;
    }

    /** Returns the digest of all deferred writes, by set. */
    Map<String, Digest> deferred() {
      return digests(deferred);
    }

    /** Returns the digest of what the last stage saved of that, by set. */
    Map<String, Digest> copied() {
      return digests(copies);
    }

    private static Map<String, Digest> digests(List<Addition> additions) {
      return additions.stream()
          .collect(toMap(Addition::set, addition -> addition.segment().digest(), Digest::plus));
    }
  }

  /** The work of each stage of a run so far, as {@link RowMeter#rowsOf} counts it. */
  static final class StageRows {
    private final Plan plan;
    private final int mapStage;
    private final long[] handled;
    private final long[] received;
    private final long[] sent;
    private final double[] fromMaps;

    StageRows(Plan plan) {
      this.plan = plan;
      mapStage = plan.mapStage();
      int stages = plan.lastStage() + 1;
      handled = new long[stages];
      received = new long[stages];
      sent = new long[stages];
      fromMaps = new double[stages];
    }

    void enter(TaskResult result) {
      int stage = result.stage();
      for (TaskResult.OfStep step : result.steps()) {
        handled[stage] += RowMeter.rowsOf(step.rowsIn(), step.stats());
        received[stage] += step.rowsIn();
        sent[stage] += Math.round(step.stats().rowsOut * result.survivingShare());
      }
      if (stage == mapStage) {
        result
            .sent()
            .forEach(
                (to, rows) -> fromMaps[plan.planNodes().get(to).stage()] += rows.grossWeight());
      }
    }

    long upToMaps() {
      return Arrays.stream(handled, 0, mapStage + 1).sum();
    }

    long afterMaps() {
      return Arrays.stream(handled, mapStage + 1, handled.length).sum();
    }

    List<RowProfile.Yield> yields() {
      return IntStream.range(0, sent.length)
          .mapToObj(stage -> new RowProfile.Yield(sent[stage], derivedAfter(stage)))
          .toList();
    }

    /** A full run sends each join its other side as well, which no change of this side would do. */
    private long derivedAfter(int stage) {
      return IntStream.range(stage + 1, handled.length)
          .mapToLong(later -> handled[later] - Math.min(received[later], (long) fromMaps[later]))
          .sum();
    }
  }
}
