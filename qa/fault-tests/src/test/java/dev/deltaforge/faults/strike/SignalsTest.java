package dev.deltaforge.faults.strike;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.faults.product.Daemon;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@Timeout(60)
@EnabledOnOs(OS.LINUX)
class SignalsTest {
  @Test
  void anExecutorCanBeKilledWhileItsWorkerIsFrozen() throws Exception {
    Process parent = new ProcessBuilder("sh", "-c", "sleep 600 & echo $!; wait").start();
    try {
      long child = Long.parseLong(parent.inputReader().readLine());
      var executor = new Daemon("executor", "executor", "", child, null, null);
      Signals.freeze(List.of(new Daemon("worker", "worker", "", parent.pid(), null, null)));

      Signals.kill(List.of(executor));

      assertThat(executor.processes()).isEmpty();
    } finally {
      parent.descendants().forEach(ProcessHandle::destroyForcibly);
      parent.destroyForcibly();
    }
  }
}
