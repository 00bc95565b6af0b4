package dev.deltaforge.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.job.PlanFingerprint;
import dev.deltaforge.store.io.Storage;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class JarReplicasTest {
  @Test
  void replicasAreAskedForOnlyAsManyProcessesJoin() {
    List<String> calls = new ArrayList<>();
    InvocationHandler recorder =
        (proxy, method, arguments) -> calls.add(method.getName() + List.of(arguments));
    Class<?>[] types = {Storage.class};
    var storage = (Storage) Proxy.newProxyInstance(getClass().getClassLoader(), types, recorder);
    var replicas =
        new JarReplicas(
            storage,
            () -> new JobCode("id", null, "Job", List.of("a.jar"), PlanFingerprint.NONE, Map.of()));

    List.of(3, 16, 300, 310, 290, 1000, 1000).forEach(replicas::provideFor);

    assertThat(calls)
        .containsExactly("expectReaders[[a.jar], 300]", "expectReaders[[a.jar], 1000]");
  }
}
