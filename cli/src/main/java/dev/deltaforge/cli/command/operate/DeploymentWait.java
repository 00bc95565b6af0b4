package dev.deltaforge.cli.command.operate;

import dev.deltaforge.cli.access.CommandService;
import dev.deltaforge.cli.access.ProcessSetUp;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.lifecycle.deploy.DeploymentReport;
import dev.deltaforge.lifecycle.deploy.DeploymentReport.Phase;
import dev.deltaforge.lifecycle.deploy.Deployments;
import dev.deltaforge.lifecycle.quarantine.PoisonPolicy;
import dev.deltaforge.protocol.Hold;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.Progress;
import dev.deltaforge.store.Store;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;

/**
 * Waits for one deployment's build. If nobody builds it and the store is a local folder, it makes a
 * run itself. It never does so for a cluster's store, whose build could take this machine days.
 */
record DeploymentWait(Store store, String location, long number) {
  private static final Duration POLL = Duration.ofMillis(500);

  /** A server has begun by then. */
  private static final int IDLE_POLLS = 6;

  /** Returns its hold, or nothing once it is live. Throws if it never will be. */
  Optional<Hold> await(Progress progress) {
    Deployments deployments = new Deployments(store);
    for (int idle = 0; ; LockSupport.parkNanos(POLL.toNanos())) {
      Optional<DeploymentReport> own =
          deployments.list().stream().filter(it -> it.number() == number).findAny();
      Phase phase = own.map(DeploymentReport::state).orElse(Phase.SUPERSEDED);
      Optional<Hold> hold =
          deployments.holds(store.head()).stream().filter(it -> it.deployment() != null).findAny();
      if (phase == Phase.LIVE || phase == Phase.RETIRED) {
        return Optional.empty();
      } else if (phase == Phase.HELD && hold.isPresent()) {
        return hold;
      } else if (phase == Phase.SUPERSEDED) {
        throw new DeltaForgeException(
            ErrorCode.OUTDATED, "Another deployment has replaced deployment " + number + ".");
      } else if (phase == Phase.FAILED) {
        throw new DeltaForgeException(own.get().failure().code(), own.get().failure().message());
      }
      idle = location.contains("://") || store.hasLivingBranch() ? 0 : idle + 1;
      if (idle >= IDLE_POLLS) {
        run(progress);
        idle = 0;
      }
    }
  }

  private void run(Progress progress) {
    try (var service =
        new CommandService(
            location,
            Optional.empty(),
            Optional.empty(),
            PoisonPolicy.FAIL,
            ProcessSetUp.isOwnProcess())) {
      service.run(Mode.AUTO, progress);
    } catch (DeltaForgeException e) {
      Optional<Phase> phase = new Deployments(store).underWay().map(DeploymentReport::state);
      // The live job's own trouble is no verdict on a deployment that has been built.
      if (phase.isPresent() && e.code() != ErrorCode.CHECK_FAILED) {
        throw e;
      }
    }
  }
}
