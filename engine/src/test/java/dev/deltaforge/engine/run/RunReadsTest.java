package dev.deltaforge.engine.run;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.engine.job.WorkerCheck;
import dev.deltaforge.engine.watch.JobRead;
import dev.deltaforge.engine.watch.JobRead.Kind;
import dev.deltaforge.engine.watch.JobReads;
import dev.deltaforge.store.model.State;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RunReadsTest {
  @Test
  void aCostlyMapsFilesDoNotCrowdOutOneThatAStepHasLookedFor() {
    RunReads first = new RunReads(State.EMPTY, WorkerCheck.NONE);
    first.enter(Map.of(new JobRead(Kind.ABSENCE, "overrides", false), 1L));
    for (int i = 0; i < JobReads.MOST; i++) {
      first.enter(Map.of(new JobRead(Kind.POSSIBLE_FILE, "texts/" + i, false), 7L));
    }
    State saved = first.savedIn(State.EMPTY, true);

    RunReads second = new RunReads(saved, WorkerCheck.NONE);
    second.enter(Map.of(new JobRead(Kind.FILE, "overrides", false), 7L));

    assertThatThrownBy(() -> second.savedIn(saved, false))
        .isInstanceOf(RunReads.Changed.class)
        .hasMessageContaining("overrides");
  }
}
