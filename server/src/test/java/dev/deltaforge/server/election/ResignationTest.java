package dev.deltaforge.server.election;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ResignationTest {
  private record Idle(CompletableFuture<Void> resignation) implements Leader {
    @Override
    public CompletableFuture<JsonNode> handle(LeaderRequest request) {
      return new CompletableFuture<>();
    }

    @Override
    public void close() {}
  }

  private final Leader leader = new Idle(new CompletableFuture<>());
  private final List<Boolean> ledAfterResigning = new ArrayList<>();
  private final Terms terms = new Terms(() -> leader, this::resign);

  @Test
  void aResignationEndsATermThatIsOnlyJustBeginning() {
    terms.begin(1);

    assertThat(ledAfterResigning).containsOnly(false);
  }

  private void resign() {
    leader.resignation().complete(null);
    ledAfterResigning.add(terms.leads());
  }
}
