package dev.deltaforge.store.metadata;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.github.luben.zstd.Zstd;
import dev.deltaforge.store.log.SavedJson;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.JointContent;
import dev.deltaforge.store.model.Operation;
import dev.deltaforge.store.model.SourceMove;
import dev.deltaforge.store.model.SourcePoint;
import dev.deltaforge.store.model.SourcePosition;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.LongStream;

/**
 * The summary of an entry of the batch log. Its body holds the batches themselves.
 *
 * @param accepted how many batches the log holds, up to and with this entry
 * @param receipts the batches that this entry adds, in order
 * @param uploadFence no later entry accepts an upload whose name has a number below this one
 * @param offerFence no later entry accepts a batch whose own upload has a number below this one. It
 *     may adopt older uploads
 * @param snapshots by input, what an earlier release kept for the next snapshot to name again. The
 *     next entry that adds a batch claims those uploads, and leaves this empty
 * @param claimed further uploads that are needed until these batches are published, and no longer:
 *     those that they adopt, and those of kept snapshots
 * @param refused the requests that this entry refuses
 * @param basisFence no later entry accepts a marker whose basis is an earlier version than this
 * @param oldestBasis the oldest version that the markers of these batches need, or 0 without any
 * @param packs by the path of each pack that these batches name, how many of them do
 * @param furtherParts how many parts these batches have besides the first of each
 * @param bytes about what the uploads of these batches take in the storage
 * @param positions where each source stands after this entry
 * @param sourceFences by source, a count that its next batch must name
 * @param seal null unless this store, or the one that it is a copy of, has been sealed
 */
// Format 5 kept its last refusals, which shut out only tries that had begun by then.
// Format 7 kept who had accepted its batches, for the replay of a restore.
@JsonIgnoreProperties({"refusals", "acceptors"})
public record BatchEntry(
    long accepted,
    List<Receipt> receipts,
    long uploadFence,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long offerFence,
    Map<String, KeptSnapshot> snapshots,
    Set<String> claimed,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Refusal> refused,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long basisFence,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long oldestBasis,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, Integer> packs,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long furtherParts,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long bytes,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, SourcePosition> positions,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, Long> sourceFences,
    @JsonInclude(JsonInclude.Include.NON_NULL) Seal seal) {
  static final BatchEntry FIRST =
      new BatchEntry(
          0, List.of(), 0, 0, Map.of(), Set.of(), List.of(), 0, 0, Map.of(), 0, 0, Map.of(),
          Map.of(), null);

  public BatchEntry {
    refused = Objects.requireNonNullElse(refused, List.of());
    packs = Objects.requireNonNullElse(packs, Map.of());
    positions = Objects.requireNonNullElse(positions, Map.of());
    sourceFences = Objects.requireNonNullElse(sourceFences, Map.of());
  }

  /** Returns an entry to follow this one, which adds no batch. */
  BatchEntry next(long newFence) {
    return next(newFence, offerFence);
  }

  BatchEntry next(long newFence, long newOfferFence) {
    return next(newFence, newOfferFence, basisFence, sourceFences, seal);
  }

  private BatchEntry next(
      long uploads, long offers, long bases, Map<String, Long> sources, Seal newSeal) {
    return new BatchEntry(
        accepted, List.of(), uploads, offers, snapshots, Set.of(), List.of(), bases, 0, Map.of(), 0,
        0, positions, sources, newSeal);
  }

  /** Returns an entry to stand for a lost one after this, with the batches of a range. */
  BatchEntry nextWithLostBatches(long after, long upTo) {
    List<Receipt> lost =
        LongStream.rangeClosed(after + 1, upTo)
            .mapToObj(number -> Receipt.inPlaceOf("?" + number, number))
            .toList();
    return new BatchEntry(
        upTo, lost, 0, 0, Map.of(), Set.of(), List.of(), 0, 0, Map.of(), 0, 0, positions, Map.of(),
        seal);
  }

  /** As {@link #next}, but it sets the seal. */
  BatchEntry sealed(Seal newSeal) {
    return next(uploadFence, offerFence, basisFence, sourceFences, newSeal);
  }

  /** As {@link #next}, but it moves the basis fence. */
  BatchEntry fencingBases(long fence) {
    return next(uploadFence, offerFence, fence, sourceFences, seal);
  }

  /** As {@link #next}, but it raises a source's fence. */
  BatchEntry fencingSource(String source) {
    Map<String, Long> fences = new TreeMap<>(sourceFences);
    fences.put(source, fenceOf(source) + 1);
    return next(uploadFence, offerFence, basisFence, fences, seal);
  }

  /** As {@link #next}, but it moves a source. It is empty unless the move starts here. */
  Optional<BatchEntry> moving(SourceMove move) {
    Batch alone = move.alone(move.to().batch());
    if (!isContinuedBy(List.of(), alone)) {
      return Optional.empty();
    }
    return Optional.of(
        new BatchEntry(
            accepted,
            List.of(),
            uploadFence,
            offerFence,
            snapshots,
            Set.of(),
            List.of(),
            basisFence,
            0,
            Map.of(),
            0,
            0,
            positionsAfter(List.of(alone)),
            sourceFences,
            seal));
  }

  /** Returns the fence that a source's next batch must name. */
  public long fenceOf(String source) {
    return sourceFences.getOrDefault(source, 0L);
  }

  /** Returns where the sources stand once these batches have followed this entry. */
  Map<String, SourcePosition> positionsAfter(List<Batch> batches) {
    Map<String, SourcePosition> after = new TreeMap<>(positions);
    for (Batch batch : batches) {
      if (batch.operation() instanceof Operation.Rollback rollback) {
        after.replaceAll(
            (name, it) -> it.pausedAt(rollback.sources().getOrDefault(name, SourcePoint.START)));
      } else if (batch.source() != null) {
        after.put(batch.source().name(), batch.source().to());
        for (String other : batch.source().replaces()) {
          after.computeIfPresent(other, (name, it) -> it.pausedAt(SourcePoint.START));
        }
      }
    }
    return after;
  }

  /**
   * Returns whether a batch starts where its source, if any, stands after this entry and {@code
   * between}.
   */
  boolean isContinuedBy(List<Batch> between, Batch batch) {
    SourceMove move = batch.source();
    if (move == null) {
      return true;
    }
    Map<String, SourcePosition> now = positionsAfter(between);
    return Objects.equals(move.from(), now.get(move.name()))
        && (move.fence() == null || move.fence() == fenceOf(move.name()))
        && (!batch.snapshot()
            || move.replaces().equals(SourceMove.sharing(move.name(), batch.input(), now)));
  }

  /** Returns the files that the sources' positions name. */
  public Set<String> filesOfMarks() {
    Set<String> files = new TreeSet<>();
    positions.values().forEach(it -> it.marks().forEach(segment -> files.add(segment.file())));
    return files;
  }

  /** The uploads that hold the files of a snapshot, which may be published or pending. */
  record KeptSnapshot(String manifest, Set<String> uploads) {}

  /** Returns the body of an entry: a JSON array of its batches, compressed with zstd. */
  static byte[] encodeBody(List<Batch> batches) {
    return Zstd.compress(SavedJson.write(batches), 1);
  }

  static List<Batch> decodeBody(byte[] bytes) {
    byte[] json = Zstd.decompress(bytes, Math.toIntExact(Zstd.getFrameContentSize(bytes)));
    return List.of(SavedJson.read(json, Batch[].class));
  }

  /** Returns every upload that it speaks of. */
  public Set<String> uploads() {
    Set<String> uploads = uploadsOfSnapshots();
    uploads.addAll(claimed);
    receipts.forEach(receipt -> uploads.add(receipt.upload()));
    return uploads;
  }

  /** Returns a new set of the uploads that hold the kept snapshots. */
  public Set<String> uploadsOfSnapshots() {
    Set<String> uploads = new TreeSet<>();
    snapshots.values().forEach(snapshot -> uploads.addAll(snapshot.uploads()));
    return uploads;
  }

  /** Returns how many batches the log held before this entry. */
  public long acceptedBefore() {
    return accepted - receipts.size();
  }

  /**
   * What a store remembers of an accepted batch, for ever.
   *
   * @param number its place in the order of all batches, from 1
   * @param upload the folder that it came in, by which a writer tells its own batch from another
   *     submission of the same id
   */
  public record Receipt(String id, long number, String input, String content, String upload) {
    private static final String LOST = "lost-entry";

    /** Returns one for a batch of which no more than this is known. */
    public static Receipt inPlaceOf(String id, long number) {
      return new Receipt(id, number, "", LOST, "");
    }

    /** Returns whether it only holds the place of a batch whose entry is lost. */
    public boolean holdsOnlyPlace() {
      return content.equals(LOST);
    }

    /** Returns a receipt for each input of the batch, as if that input's lines had come alone. */
    public List<Receipt> byInput() {
      return JointContent.byInput(input, content).entrySet().stream()
          .map(share -> new Receipt(id, number, share.getKey(), share.getValue(), upload))
          .toList();
    }

    /** Returns the names of its inputs, separated by commas. */
    public String inputNames() {
      return String.join(",", JointContent.byInput(input, content).keySet());
    }
  }
}
