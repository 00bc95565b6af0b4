package dev.deltaforge.engine.run;

import dev.deltaforge.engine.exchange.Inbox;
import dev.deltaforge.engine.exchange.Outbox;
import dev.deltaforge.engine.exchange.Received;
import dev.deltaforge.engine.exchange.Sent;
import dev.deltaforge.engine.operator.Assignment;
import dev.deltaforge.engine.operator.Step;
import dev.deltaforge.engine.plan.Plan;
import dev.deltaforge.engine.state.Destination;
import dev.deltaforge.engine.state.TaskFiles;
import dev.deltaforge.engine.task.Spool;
import dev.deltaforge.engine.task.Task;
import dev.deltaforge.engine.task.TaskContext;
import dev.deltaforge.store.sorted.Segment;
import dev.deltaforge.store.sorted.SegmentReader;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/** Runs the operators of one stage over one lane, one after another. */
record StageTask(int stage, Assignment assignment, Destination destination)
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
    try (SegmentReader reader = new SegmentReader(context.files());
        TaskFiles files = new TaskFiles(context.files(), destination, lane());
        Spool spool = new Spool(context.scratch(), new AtomicLong(context.memoryBytes() / 8))) {
      Inbox inbox = new Inbox(context, lane(), spool);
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
      long wallNanos = System.nanoTime() - wallStart;
      return new TaskResult(
          stage, lane(), steps, sent, reader.bytesRead(), cpuNanos() - cpuStart, wallNanos);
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

  private static long cpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
