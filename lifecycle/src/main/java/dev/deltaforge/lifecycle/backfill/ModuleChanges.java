package dev.deltaforge.lifecycle.backfill;

import dev.deltaforge.api.graph.Modules;
import dev.deltaforge.engine.job.Dependencies;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.store.model.State;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Which of a job's modules differ from those that made a state, and how. */
public final class ModuleChanges {
  private final Modules modules;
  private final Dependencies dependencies;
  private final Map<String, Optional<String>> changes = new HashMap<>();

  ModuleChanges(JobCode job, State state) {
    modules = job.graph().modules();
    dependencies = new Dependencies(job, state);
    Optional<String> ofAll = Optional.empty();
    if (modules.isDivided()) {
      ofAll = dependencies.changeOf(Modules.CONTEXT);
      changes.put(Modules.CONTEXT, ofAll);
    }
    for (Modules.Entry module : modules.all()) {
      changes.put(module.name(), changeOf(module, ofAll));
    }
  }

  /** Returns whether the job agrees on all that one of its modules has used to make a state. */
  public static boolean keeps(JobCode job, State state, String module) {
    return !new ModuleChanges(job, state).hasChanged(module);
  }

  private Optional<String> changeOf(Modules.Entry module, Optional<String> ofAll) {
    return module.includes().stream()
        .filter(this::hasChanged)
        .findFirst()
        .map(other -> "it includes " + simpleNameOf(other))
        .or(() -> dependencies.changeOf(module.name()))
        .or(() -> ofAll);
  }

  /** Returns why the module's steps cannot keep their state, if they cannot. */
  Optional<String> reasonForStepsOf(String module) {
    return changes
        .get(module)
        .map(change -> modules.isDivided() ? "its module is rebuilt" : change);
  }

  /** Adds to a state what the modules that are kept depend on. */
  State keptIn(State state) {
    Set<String> kept = new HashSet<>(changes.keySet());
    kept.removeIf(this::hasChanged);
    return dependencies.retain(kept).savedIn(state);
  }

  List<BackfillReport.ModuleReport> report() {
    return modules.all().stream()
        .map(Modules.Entry::name)
        .map(
            name ->
                new BackfillReport.ModuleReport(
                    simpleNameOf(name),
                    (hasChanged(name) ? StateAction.REBUILD : StateAction.KEEP).toString(),
                    changes.get(name).orElse("")))
        .toList();
  }

  private boolean hasChanged(String module) {
    return changes.get(module).isPresent();
  }

  static String simpleNameOf(String module) {
    return module.substring(module.lastIndexOf('.') + 1);
  }
}
