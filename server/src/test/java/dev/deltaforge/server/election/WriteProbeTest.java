package dev.deltaforge.server.election;

import dev.deltaforge.store.io.NoThreads;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class WriteProbeTest {
  @Test
  void itOutlivesAMomentWithoutThreads() throws Exception {
    var written = new CompletableFuture<Void>();
    var probe = new WriteProbe(() -> written.complete(null));

    NoThreads.forAMoment(probe::renew);
    probe.renew();

    written.get(20, TimeUnit.SECONDS);
  }
}
