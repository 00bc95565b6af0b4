package dev.deltaforge.formats.ingest;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.formats.ingest.Ingest.StagedBatch;
import dev.deltaforge.formats.parse.HelperThreads;
import dev.deltaforge.formats.parse.ParsedFile;
import dev.deltaforge.formats.parse.Parser.ParseConfig;
import dev.deltaforge.formats.source.FileSource;
import dev.deltaforge.formats.source.StoredFile;
import dev.deltaforge.formats.stream.HeapLimits;
import dev.deltaforge.protocol.JointBatch;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.metadata.BatchAttempt;
import dev.deltaforge.store.metadata.UploadContext;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Asks an ingest process to parse some consecutive files of a batch, which lie where it can reach
 * them, into the folder of the batch's upload.
 *
 * @param batch has one input, and no locations
 * @param knownBytes the size of the whole batch
 */
public record ParseCall(
    JointBatch batch, UploadContext outlook, long knownBytes, List<StoredFile> files) {
  private static final long LEAST_BYTES = 4 << 20;

  /** To open so many files takes about as long as to parse those bytes. */
  private static final int LEAST_FILES = 16;

  private static final int CALLS_FOR_EACH_PROCESS = 4;

  /** The lines of each file. */
  public record Result(List<StagedBatch> files) {
    /** Throws if they were written to a copy of the store, whose processes have the same secret. */
    private List<StagedBatch> filesIn(Store store) {
      if (files.stream()
          .flatMap(file -> file.lines().parts().stream())
          .limit(1)
          .anyMatch(part -> store.storage().size(part.index().file()).isEmpty())) {
        throw new DeltaForgeException(
            ErrorCode.UNAVAILABLE, "An ingest process has written to a copy of the store.");
      }
      return files;
    }
  }

  /** An ingest process. */
  public interface Target {
    Result parse(ParseCall call);
  }

  /** Does what is asked, in this process. */
  public Result runIn(Ingest ingest) {
    ingest.store().follow(outlook);
    List<Submission> share = batch.submissions();
    // The caller keeps any refusal, since only the caller knows the whole batch.
    return BatchAttempt.make(
        outlook,
        batch.id(),
        Set::of,
        refusal -> Optional.empty(),
        attempt ->
            ingest
                .ingestions()
                .run(
                    share,
                    attempt,
                    List.of(new BatchKeys(share.get(0))),
                    all -> parse(ingest, all.shares().get(0))));
  }

  private Result parse(Ingest ingest, BatchIngestion ingestion) {
    ingestion.upload().share();
    return new Result(
        ingest.parse(ingestion, ingestion.config(outlook.upload(), knownBytes), files).stream()
            .map(lines -> ingestion.staged(lines, null, null))
            .toList());
  }

  /**
   * Parses the files in groups, of which each process takes the next once it is free. A process
   * that fails takes no more, and leaves its group to the others. What none could parse goes to
   * {@code otherwise}, so it is this process that refuses a batch, and for its first bad line.
   */
  static List<ParsedFile> runAll(
      List<Target> processes,
      Ingest ingest,
      BatchIngestion ingestion,
      List<StoredFile> files,
      Function<List<? extends FileSource>, List<ParsedFile>> otherwise) {
    Store store = ingest.store();
    ingest.markings().share(ingestion.submission().id());
    ParseConfig config = ingestion.config(List.copyOf(files));
    UploadContext outlook =
        new UploadContext(
            ingestion.earlier().orElse(null),
            config.folder(),
            store.knownDeploymentNumber(),
            store.peekAccepted(),
            store.peekHead(),
            ingest.wholeLinesFor(ingestion));
    JointBatch batch =
        JointBatch.of(ingestion.submission().withInput(ingestion.input().name()), List.of());
    long count =
        Math.min(
            (long) processes.size() * CALLS_FOR_EACH_PROCESS,
            1 + Math.max(config.knownBytes() / LEAST_BYTES, files.size() / LEAST_FILES));
    NavigableMap<Integer, List<StoredFile>> groups = ParseTask.groupsOf(files, (int) count);
    NavigableSet<Integer> waiting = new ConcurrentSkipListSet<>(groups.keySet());
    Map<Integer, List<StagedBatch>> done = new ConcurrentHashMap<>();
    Set<Integer> failedOnce = ConcurrentHashMap.newKeySet();
    List<Target> shuffled = new ArrayList<>(processes);
    Collections.shuffle(shuffled);
    Queue<Target> idle = new ConcurrentLinkedQueue<>(shuffled);
    Runnable takeGroups =
        () -> {
          Target process = idle.poll();
          for (Integer group; process != null && (group = waiting.pollFirst()) != null; ) {
            try {
              var call = new ParseCall(batch, outlook, config.knownBytes(), groups.get(group));
              done.put(group, process.parse(call).filesIn(store));
            } catch (DeltaForgeException e) {
              if (e.code().blame() == ErrorCode.Blame.CIRCUMSTANCE) {
                // A file that ends its process must not end them all.
                if (failedOnce.add(group)) {
                  waiting.add(group);
                }
                process = idle.poll();
              } else if (!HeapLimits.areTheCauseOf(e)) {
                waiting.tailSet(group).clear();
              }
            }
          }
        };
    HelperThreads.join(
        Stream.generate(
                () ->
                    CompletableFuture.runAsync(
                        takeGroups, work -> new Thread(work, "deltaforge-parse-call").start()))
            .limit(Math.min(processes.size(), groups.size()))
            .toList());
    List<ParsedFile> parsed = new ArrayList<>();
    groups.forEach(
        (group, own) -> {
          List<StagedBatch> theirs = done.getOrDefault(group, List.of());
          if (theirs.stream()
              .anyMatch(it -> !it.equals(ingestion.staged(it.lines(), null, null)))) {
            throw new Overtaken("A deployment", batch.id(), null);
          }
          parsed.addAll(
              theirs.isEmpty()
                  ? otherwise.apply(own)
                  : theirs.stream().map(StagedBatch::lines).toList());
        });
    return parsed;
  }
}
