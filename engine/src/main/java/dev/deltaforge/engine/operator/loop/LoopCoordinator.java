package dev.deltaforge.engine.operator.loop;

import dev.deltaforge.engine.operator.Coordinator;
import dev.deltaforge.engine.operator.Operator;
import dev.deltaforge.engine.state.StateEdit.Addition;
import java.util.List;

/**
 * Ends a loop's run early. Tasks report the last round for which they know of work, and a later
 * round is told to drop what it is handed.
 */
public final class LoopCoordinator implements Coordinator<Boolean, Integer> {
  private int lastWithWork;

  @Override
  public Boolean configFor(Operator operator, int shard, boolean full) {
    return operator instanceof Round<?, ?, ?, ?, ?, ?> round && round.number() > lastWithWork;
  }

  @Override
  public void accept(Operator operator, List<Addition> written, Integer round) {
    if (round != null) {
      lastWithWork = Math.max(lastWithWork, round);
    }
  }
}
