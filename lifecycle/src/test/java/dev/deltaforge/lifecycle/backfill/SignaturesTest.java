package dev.deltaforge.lifecycle.backfill;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.lifecycle.codehash.CodeHash;
import dev.deltaforge.lifecycle.codehash.ExternalRead;
import java.util.List;
import org.junit.jupiter.api.Test;

class SignaturesTest {
  /** If this hash changes, deploying the same job after an upgrade restarts its shadow build. */
  @Test
  void theHashBehindARevisionChangesOnlyWithTheSignatures() {
    var field = new ExternalRead(ExternalRead.Kind.FIELD, "Mine", "blocked");
    var found =
        new Signatures.Found(
            List.of(new StepSignature("count", 1, 2, new CodeHash(3, 4, "", ""))),
            List.of(
                new Readings.Reading(field, new ExternalRead.Hashes(5, 6, 7, 8), "count", true)),
            List.of(List.of("count", "sum")),
            List.of(new CostlyFunctions.Signature("embed", "answers/embed", 8, 9)));

    assertThat(found.hash()).isEqualTo(-2612441562253642224L);
  }
}
