package dev.deltaforge.engine.task;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.Serializable;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Says where the time of one stage's attempts went, in one line of JSON for {@code
 * qa/benchmarks/scale/phases.py}. For one thread.
 *
 * <p>It is silent unless its logger is at the level {@code debug}, because a small run on 400
 * workers gives 300 KB. Turn it on to find out what a cluster waits for, as
 * journal/where-the-time-goes.md does.
 */
public final class AttemptLog {
  private static final Logger LOG = LoggerFactory.getLogger(AttemptLog.class);

  private final long beganMillis = System.currentTimeMillis();
  private final ArrayNode attempts = JsonNodeFactory.instance.arrayNode();
  private final String runner;
  private final Stage<?> stage;

  /**
   * The consecutive parts of a finished attempt, by its worker's clock.
   *
   * @param queuedNanos until it had a thread
   * @param inboxNanos until it had all its blocks
   * @param pushNanos from the end of its work until its own blocks were handed on
   */
  public record Times(
      long queuedNanos, long inboxNanos, long workNanos, long pushNanos, long inboxBytes)
      implements Serializable {
    /** Returns the size of an inbox. */
    public static long bytesOf(List<ShuffleBlock> inbox) {
      return inbox.stream().mapToLong(ShuffleBlock::size).sum();
    }
  }

  /** A task's result that tells what its work consisted of. The calls to the store use CPU too. */
  public interface Measured {
    long cpuNanos();

    long readNanos();

    long writeNanos();

    long bytesRead();
  }

  /** Starts the stage's clock. */
  public AttemptLog(String runner, Stage<?> stage) {
    this.runner = runner;
    this.stage = stage;
  }

  public static boolean isOn() {
    return LOG.isDebugEnabled();
  }

  /**
   * Adds an attempt that has ended. Its start and end are by this process's clock.
   *
   * @param times null, as the result is, unless it finished
   */
  public void add(
      int task, String host, long startMillis, long endMillis, Times times, Object result) {
    if (!isOn()) {
      return;
    }
    ArrayNode row = attempts.addArray().add(task).add(host);
    row.add(startMillis - beganMillis).add(endMillis - beganMillis);
    if (times != null) {
      row.add(millis(times.queuedNanos)).add(millis(times.inboxNanos));
      row.add(millis(times.workNanos)).add(millis(times.pushNanos)).add(times.inboxBytes);
    }
    if (result instanceof Measured work) {
      row.add(millis(work.cpuNanos())).add(millis(work.readNanos()));
      row.add(millis(work.writeNanos())).add(work.bytesRead());
    }
  }

  /** Ends the stage, whether or not it has succeeded. */
  public void write() {
    if (isOn()) {
      ObjectNode line = attempts.objectNode().put("stage", stage.name()).put("runner", runner);
      line.put("tasks", stage.tasks().size()).put("began_ms", beganMillis);
      line.put("ended_ms", System.currentTimeMillis()).set("attempts", attempts);
      LOG.debug("{}", line);
    }
  }

  private static long millis(long nanos) {
    return TimeUnit.NANOSECONDS.toMillis(nanos + 500_000);
  }
}
