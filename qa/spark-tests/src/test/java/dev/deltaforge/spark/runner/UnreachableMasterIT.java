package dev.deltaforge.spark.runner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.engine.task.ExecutorWait;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.LocalStorage;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class UnreachableMasterIT {
  @Test
  void aLeaderThatReachesNoMasterIsAskedToLetAnotherLead(@TempDir Path folder) throws Exception {
    var hasResigned = new AtomicBoolean();
    ExecutorWait leader =
        inVain -> {
          hasResigned.compareAndSet(false, inVain.compareTo(Duration.ofMinutes(1)) > 0);
          return !hasResigned.get();
        };
    try (Store store = Store.create(new LocalStorage(folder), 4);
        Socket deaf = new Socket()) {
      deaf.bind(new InetSocketAddress(InetAddress.getByName("127.0.0.1"), 0));
      String master = "spark://127.0.0.1:" + deaf.getLocalPort();

      assertThatThrownBy(() -> new SparkRunner(master, store, Standalone.settings(), leader))
          .isInstanceOf(DeltaForgeException.class)
          .hasMessageContaining("Cannot start an application on Spark");
      assertThat(hasResigned).isTrue();
    }
  }
}
