package dev.deltaforge.engine.run;

import static java.util.stream.Collectors.partitioningBy;

import dev.deltaforge.engine.exchange.Inbox;
import dev.deltaforge.engine.exchange.Outbox;
import dev.deltaforge.engine.exchange.Received;
import dev.deltaforge.engine.exchange.Sent;
import dev.deltaforge.engine.operator.Assignment;
import dev.deltaforge.engine.operator.Step;
import dev.deltaforge.engine.plan.Plan;
import dev.deltaforge.engine.state.Addition;
import dev.deltaforge.engine.state.Destination;
import dev.deltaforge.engine.state.Handover;
import dev.deltaforge.engine.state.HeldFiles;
import dev.deltaforge.engine.state.TaskFiles;
import dev.deltaforge.engine.task.Block;
import dev.deltaforge.engine.task.Spool;
import dev.deltaforge.engine.task.Task;
import dev.deltaforge.engine.task.TaskContext;
import dev.deltaforge.store.sorted.Segment;
import dev.deltaforge.store.sorted.SegmentReader;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Runs the operators of one stage over one lane, one after another.
 *
 * @param handsOver whether small files go to the last stage, as a {@link Handover}
 */
record StageTask(int stage, Assignment assignment, Destination destination, boolean handsOver)
    implements Task<TaskResult> {

  @Override
  public int lane() {
    return assignment.lane();
  }

  @Override
  public TaskResult run(TaskContext context) {
    long wallStart = System.nanoTime();
    long cpuStart = cpuNanos();
    Plan plan = Plan.of(context.graph());
    HeldFiles held = new HeldFiles(context.files());
    Map<Boolean, List<Block>> handed =
        context.inbox().stream().collect(partitioningBy(Handover::is));
    try (SegmentReader reader = new SegmentReader(context.files());
        TaskFiles files = new TaskFiles(handsOver ? held : context.files(), destination, lane());
        Spool spool = new Spool(context.scratch(), new AtomicLong(context.memoryBytes() / 8))) {
      List<Addition> copies =
          handed.get(true).stream().flatMap(block -> Handover.save(block, files).stream()).toList();
      Inbox inbox = new Inbox(handed.get(false), lane(), context.memoryBytes(), spool);
      Outbox outbox = new Outbox(context, plan.stations(), assignment.lanes(), stage, inbox);
      List<TaskResult.OfStep> steps = new ArrayList<>();
      for (Plan.Station station : plan.runBy(stage)) {
        outbox.flush(station.channel());
        if (station.stage() != stage && !inbox.has(station.channel())) {
          continue;
        }
        Step step =
            new Step(
                station.operator().name(),
                assignment,
                reader,
                files,
                outbox,
                spool,
                context.memoryBytes());
        steps.add(run(station, inbox, step));
      }
      Map<Integer, Sent> sent = outbox.finish();
      files.finish();
      if (sent.values().stream().allMatch(rows -> rows.lanes().isEmpty())) {
        // The run may end here, and is not to go on for a file alone.
        held.release();
      }
      held.finished()
          .forEach(
              (path, file) -> context.send(plan.savingStage(), lane(), pack(path, file, steps)));
      long wallNanos = System.nanoTime() - wallStart;
      return new TaskResult(
          stage,
          lane(),
          steps,
          sent,
          Set.copyOf(held.finished().keySet()),
          copies,
          reader.bytesRead(),
          cpuNanos() - cpuStart,
          wallNanos);
    }
  }

  private static TaskResult.OfStep run(Plan.Station station, Inbox inbox, Step step) {
    long cpuStart = cpuNanos();
    Received delta = inbox.open(station.channel());
    station.operator().run(delta, step);
    Map<String, List<Segment>> written = step.finish();
    return new TaskResult.OfStep(
        station.channel(),
        delta.digest(),
        delta.count(),
        written,
        step.findings(),
        cpuNanos() - cpuStart);
  }

  private static byte[] pack(String path, byte[] file, List<TaskResult.OfStep> steps) {
    return Handover.pack(
        file,
        TaskResult.writtenBy(steps).stream()
            .filter(written -> written.segment().file().equals(path))
            .toList());
  }

  private static long cpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
