package dev.deltaforge.server.election;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.IntNode;
import dev.deltaforge.server.election.RequestForwarder.Call;
import java.lang.reflect.Proxy;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class RequestForwarderTest {
  private final RequestForwarder sender = new RequestForwarder(new PeerChannel("follower"));
  private final RequestForwarder receiver = new RequestForwarder(new PeerChannel("leader"));
  private final AtomicInteger executed = new AtomicInteger();
  private final Leader leader =
      (Leader)
          Proxy.newProxyInstance(
              Leader.class.getClassLoader(),
              new Class<?>[] {Leader.class},
              (proxy, method, arguments) ->
                  CompletableFuture.completedFuture(new IntNode(executed.incrementAndGet())));

  @Test
  void eachCallIsExecutedOnceInWhicheverOrderItsCopiesCome() {
    Call slow = sender.open(new LeaderRequest.Cancel(null));
    Call fast = sender.open(new LeaderRequest.Cancel(null));
    assertThat(answer(fast).asInt()).isEqualTo(1);
    assertThat(answer(fast).asInt()).as("after a lost reply").isEqualTo(1);
    sender.close(fast);
    assertThat(answer(slow).asInt()).isEqualTo(2);
    sender.close(slow);
    assertThat(answer(sender.open(new LeaderRequest.Cancel(null))).asInt()).isEqualTo(3);

    answer(slow);
    answer(fast);

    assertThat(executed).hasValue(3);
  }

  private JsonNode answer(Call call) {
    return receiver.answer("follower", call, leader).result();
  }
}
