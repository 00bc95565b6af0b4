package dev.deltaforge.cli.text;

import dev.deltaforge.cli.terminal.ProgressLine;
import dev.deltaforge.cli.terminal.Words;
import dev.deltaforge.protocol.Machines;
import dev.deltaforge.protocol.Progress;
import dev.deltaforge.protocol.RunStatus;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.HashSet;
import java.util.Set;

/**
 * Shows a run or a verification on a {@link ProgressLine}. A log gets a line for each stage, and
 * one now and then during a long stage. Each slow or excluded machine is named once.
 */
public final class ProgressDisplay implements Progress {
  static final Duration LOG_PERIOD = Duration.ofSeconds(10);

  private final ProgressLine line;
  private final String doing;
  private final InstantSource clock;
  private final Set<String> slow = new HashSet<>();
  private final Set<String> excluded = new HashSet<>();
  private String stageShown = "";
  private Instant nextLine = Instant.MIN;

  /** Each line starts with {@code doing}, a word such as "Running". */
  public ProgressDisplay(ProgressLine line, String doing) {
    this(line, doing, InstantSource.system());
  }

  ProgressDisplay(ProgressLine line, String doing, InstantSource clock) {
    this.line = line;
    this.doing = doing;
    this.clock = clock;
  }

  @Override
  public synchronized void update(RunStatus status) {
    for (Machines.Slow machine : status.machines().slowest()) {
      if (slow.add(machine.host())) {
        line.note(Words.sanitize("  slow: " + ProgressText.of(machine)));
      }
    }
    for (Machines.Excluded machine : status.machines().excluded()) {
      if (excluded.add(machine.host())) {
        line.note(Words.sanitize("  excluded: " + ProgressText.of(machine)));
      }
    }
    String stage = status.stage() + " " + status.name();
    if (line.redraws() || !stage.equals(stageShown) || !clock.instant().isBefore(nextLine)) {
      stageShown = stage;
      nextLine = clock.instant().plus(LOG_PERIOD);
      double ofStage = (double) status.tasks().done() / Math.max(1, status.tasks().total());
      line.show(
          doing + ": " + ProgressText.stage(status), (status.stage() + ofStage) / status.stages());
    }
  }
}
