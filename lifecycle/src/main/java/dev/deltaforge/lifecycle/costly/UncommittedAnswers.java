package dev.deltaforge.lifecycle.costly;

import static java.util.stream.Collectors.groupingBy;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.engine.job.JobBinding;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.state.Note;
import dev.deltaforge.engine.state.StateEdit.Addition;
import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.model.State;
import dev.deltaforge.zset.Segment;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the answers of a failed run for the next, so that an outage near the end of a long build
 * does not waste the calls before it. No version names them yet, so losing them costs only calls.
 *
 * @param head the number of the newest version
 * @param next that of the version after it, which in a restored store is far off
 * @param job the one that gave them, or is to import them. A label that no version has had may have
 *     stood for another function, so only the same function gets them
 */
record UncommittedAnswers(Storage storage, long head, long next, JobCode job) {
  private static final Logger LOG = LoggerFactory.getLogger(UncommittedAnswers.class);

  /** The folders whose answers a state has imported. They can be deleted once it is published. */
  private static final Note<List<String>> IMPORTED =
      Note.lasting("adopted answers", Codec.of(String.class).list());

  /** Takes these answers out of their run's draft, which is about to be deleted. */
  void keep(List<Addition> answers) {
    try {
      answers.stream()
          .collect(groupingBy(Addition::set))
          .forEach(
              (set, ofOneMap) -> UncommittedFolder.make(storage, next, ofOneMap, makerOf(set)));
    } catch (DeltaForgeException e) {
      LOG.warn(
          "Cannot keep a failed run's answers, which will be asked for again: {}", e.getMessage());
    }
  }

  /**
   * Returns the state with all the answers that failed runs left for these sets. The live job takes
   * only its own: it would find a deployment's unused, and delete them before the next build.
   */
  State addTo(
      State start, State published, String liveJob, Set<String> sets, AnswerImport importer) {
    List<String> done = IMPORTED.readFrom(published).orElse(List.of());
    if (!done.isEmpty()) {
      storage.delete(done);
    }
    List<String> imported = new ArrayList<>(IMPORTED.readFrom(start).orElse(List.of()));
    imported.removeAll(done);
    List<UncommittedFolder> found = UncommittedFolder.list(storage, head, imported);
    State state = start;
    for (String set : sets) {
      List<UncommittedFolder> folders = new ArrayList<>(found);
      UncommittedFolder.Maker maker =
          job.identity().equals(liveJob)
              ? new UncommittedFolder.Maker(liveJob, Optional.empty())
              : makerOf(set);
      folders.removeIf(folder -> !folder.set().equals(set) || !folder.isOf(maker, storage));
      state = importUndamaged(set, folders, state, importer);
      folders.forEach(folder -> imported.add(folder.path()));
    }
    return IMPORTED.savedIn(state, imported);
  }

  private UncommittedFolder.Maker makerOf(String set) {
    return new UncommittedFolder.Maker(
        job.identity(), Optional.ofNullable(JobBinding.of(job).functions().get(set)));
  }

  /** Deletes the folders that turn out to be damaged, also from the list. */
  private State importUndamaged(
      String set, List<UncommittedFolder> folders, State state, AnswerImport importer) {
    while (true) {
      List<Segment> all = folders.stream().flatMap(it -> it.segments().stream()).toList();
      try {
        return importer.addUncommitted(set, all, state);
      } catch (DamagedFileException e) {
        String damaged = Folders.parentOf(e.path());
        if (!folders.removeIf(folder -> folder.path().equals(damaged))) {
          throw e;
        }
        storage.delete(List.of(damaged));
      }
    }
  }
}
