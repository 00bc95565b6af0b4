package dev.deltaforge.cli.demo;

import java.time.Duration;

/** What something cost this whole process, by the wall clock and on all its cores. */
public record Cost(double wallS, double cpuS) {
  /** Returns the readings of both clocks. */
  static Cost soFar() {
    Duration cpu = ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
    return new Cost(System.nanoTime() / 1e9, cpu.toNanos() / 1e9);
  }

  static Cost since(Cost start) {
    Cost now = soFar();
    return new Cost(now.wallS - start.wallS, now.cpuS - start.cpuS);
  }
}
