package dev.deltaforge.lifecycle.deploy;

import dev.deltaforge.lifecycle.check.Holds;
import dev.deltaforge.lifecycle.costly.SavedAnswers;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.model.Version;
import java.util.List;

/** Erases what checks, deployments and failed runs have kept of records. */
public final class DeploymentRemnants {
  private DeploymentRemnants() {}

  /** Returns what has to stay, because a deployment that waits has use for it. */
  public static List<String> erase(Store store, Version base) {
    Deployments deployments = new Deployments(store);
    Long waiting = Deployments.numberIfBuilding(deployments.underWay());
    boolean keepsSome = new Holds(store).eraseExamples(waiting);
    List<String> answers = SavedAnswers.uncommittedFolders(store, base);
    if (waiting == null) {
      store.storage().delete(answers);
    } else {
      keepsSome |= !answers.isEmpty();
    }
    if (Deployment.of(store).filter(Deployment::mayQuoteRecords).isPresent()) {
      deployments.update(newest -> newest.withEach(Deployment::withoutQuotes));
    }
    store.remnants().dropEarlierDeployments(job -> Deployment.parse(job).mayQuoteRecords());
    return keepsSome
        ? List.of("deployment %d keeps rows until it is live or cancelled".formatted(waiting))
        : List.of();
  }
}
