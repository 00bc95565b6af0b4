package dev.deltaforge.lifecycle.quarantine;

import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.input.LostInput;
import dev.deltaforge.engine.input.PendingInput;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.schema.Schemas;
import dev.deltaforge.engine.state.SetNames;
import dev.deltaforge.errors.BatchRefusedException;
import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.FailedRecord;
import dev.deltaforge.protocol.QuarantineList;
import dev.deltaforge.protocol.QuarantineRequest;
import dev.deltaforge.protocol.Submitted;
import dev.deltaforge.protocol.json.Json;
import dev.deltaforge.store.PendingReader;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.Upload;
import dev.deltaforge.store.Upload.Accepted;
import dev.deltaforge.store.metadata.BatchAttempt;
import dev.deltaforge.store.metadata.RequestKeys;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.Operation;
import dev.deltaforge.store.model.PendingRollback;
import dev.deltaforge.store.model.State;
import dev.deltaforge.store.model.Version;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** What an operator can do about a store's quarantine. None of it runs the job's code. */
public record Quarantines(Store store, JobCode job) {
  /** Accepts a batch that quarantines records, whether they are published or pending. */
  public Submitted quarantine(QuarantineRequest request) {
    return accept(
        request,
        Batch.Kind.QUARANTINE,
        () -> {
          var records = resolve(request, KeyLookup::present, "has no record");
          return new Operation.Quarantine(records, request.reason());
        });
  }

  /** Accepts a batch that releases quarantined records. */
  public Submitted release(QuarantineRequest request) {
    // This refusal holds in any state. To keep it would refuse the request for all records too.
    QuarantineRequest.require(
        !request.keys().isEmpty(), "Give the keys of the records to release, or ask for all.");
    return accept(
        request,
        Batch.Kind.RELEASE,
        () ->
            new Operation.Release(
                resolve(request, KeyLookup::quarantined, "has no quarantined record")));
  }

  /**
   * Accepts a batch that releases all records of one input that are quarantined, or about to be.
   */
  public Submitted releaseAll(QuarantineRequest request) {
    QuarantineRequest.require(
        request.keys().isEmpty() && request.fingerprint().isEmpty(),
        "Ask for all records or name some, but not both.");
    if (isRepeatForDroppedInput(request)) {
      return accept(request, Batch.Kind.RELEASE, () -> new Operation.Release(List.of()));
    }
    return accept(
        request,
        Batch.Kind.RELEASE,
        () ->
            new Operation.Release(
                withPending(
                    (head, batches) ->
                        mayBeQuarantined(job.input(request.input()), head, batches))));
  }

  /** Lists at most {@code limit} records of one input, or of all if none is named. */
  public QuarantineList list(Optional<String> name, int limit) {
    return list(name.isPresent() ? List.of(job.input(name)) : job.graph().inputs(), limit);
  }

  /**
   * Lists at most {@code limit} records of all inputs, also of those that only the other job has.
   */
  public QuarantineList listWith(JobCode other, int limit) {
    List<Input<?>> inputs = new ArrayList<>(job.graph().inputs());
    other.graph().inputs().stream().filter(it -> !job.hasInput(it.name())).forEach(inputs::add);
    return list(inputs, limit);
  }

  private QuarantineList list(List<Input<?>> inputs, int limit) {
    return withPending(
        (head, pending) -> {
          State state = store.state(head.number());
          List<QuarantineList.Entry> entries = new ArrayList<>();
          long count = 0;
          int marks = 0;
          for (Input<?> input : inputs) {
            try (QuarantineReader reader = new QuarantineReader(store, state, input)) {
              entries.addAll(reader.entries(limit - entries.size()));
            }
            count += state.digest(SetNames.quarantined(input.name())).rows();
            marks += (int) pending.stream().filter(batch -> marksRecordsOf(input, batch)).count();
          }
          return new QuarantineList(head.number(), count, marks, entries);
        });
  }

  /** Returns, as a JSON object, a record that is quarantined in the newest version. */
  public byte[] record(Optional<String> name, List<String> fields) {
    Input<?> input = job.input(name);
    return store.atHead(
        head ->
            new KeptRecords(store, store.state(head.number()), job, input)
                .quarantined(fields)
                .orElseThrow(
                    () ->
                        new DeltaForgeException(
                            ErrorCode.NOT_FOUND,
                            "Version %d has no quarantined record of '%s' with the key '%s'."
                                .formatted(
                                    head.number(), input.name(), String.join(", ", fields)))));
  }

  /**
   * Returns every key that can be in quarantine at the end of the log. Some may not be, but
   * releasing those does nothing. It names no fingerprint, since a repeat of a line that was taken
   * for noise replaces the quarantined record.
   */
  List<Operation.Revision> mayBeQuarantined(Input<?> input, Version head, List<Batch> batches) {
    PendingRollback pending = PendingRollback.of(batches);
    State base = store.state(pending.toVersion().orElse(head.number()));
    Set<Operation.Revision> revisions = new LinkedHashSet<>();
    var operations = PendingInput.of(pending.later()).operations().get(input.name());
    if (operations != null && operations.resetsOrder()) {
      revisions.add(Operation.Revision.ALL);
    }
    try (var reader = new QuarantineReader(store, base, input)) {
      revisions.addAll(reader.revisions());
    } catch (DamagedFileException e) {
      if (revisions.isEmpty()) {
        throw LostInput.withWayOut(e, base);
      }
    }
    for (Batch batch : pending.later()) {
      if (batch.input().equals(input.name())
          && batch.operation() instanceof Operation.Quarantine quarantine) {
        revisions.addAll(quarantine.records());
      }
    }
    return revisions.stream().map(it -> new Operation.Revision(it.key(), "")).distinct().toList();
  }

  /** Gives each key of the request the fingerprint that the batch is to name. */
  private List<Operation.Revision> resolve(
      QuarantineRequest request, BiFunction<KeyLookup, RecordKey, List<String>> find, String lack) {
    if (isRepeatForDroppedInput(request)) {
      return List.of();
    }
    Input<?> input = job.input(request.input());
    if (request.fingerprint().isPresent()
        && request.keys().size() == 1
        && request.keys().get(0).matches(FailedRecord.KEY_HASH + "[0-9a-f]{32}")) {
      return store.acceptedAs(request.id()).isPresent()
          ? List.of()
          : List.of(
              new Operation.Revision(
                  keyWithHash(input, request.keys().get(0)), request.fingerprint().get()));
    }
    List<RecordKey> keys = RecordKey.parseAll(input, request.keys(), store.partitions());
    if (request.fingerprint().isPresent()) {
      QuarantineRequest.require(keys.size() == 1, "A fingerprint goes with exactly one key.");
      // Until an input has a batch, a deployment may change how its keys are encoded.
      QuarantineRequest.require(
          Schemas.in(store).of(input).usage().written() >= 0,
          "The input '%s' has had no batch yet.".formatted(input.name()));
      return List.of(new Operation.Revision(keys.get(0).hex(), request.fingerprint().get()));
    } else if (store.acceptedAs(request.id()).isPresent()) {
      // The lookup reads every pending batch, and a repeat may come from a client that timed out.
      return List.of();
    }
    KeyLookup lookup = withPending((head, batches) -> lookUp(input, head, batches, keys));
    List<Operation.Revision> records = new ArrayList<>();
    for (RecordKey key : keys) {
      List<String> names = find.apply(lookup, key);
      names.forEach(found -> records.add(new Operation.Revision(key.hex(), found)));
      // A repeat of an accepted request must be told that it is a duplicate.
      if (names.isEmpty() && store.acceptedAs(request.id()).isEmpty()) {
        throw new BatchRefusedException(
            ErrorCode.NOT_FOUND,
            "The input '%s' %s with the key %s. Nothing was accepted."
                .formatted(input.name(), lack, key));
      }
    }
    return records;
  }

  private String keyWithHash(Input<?> input, String hash) {
    return withPending(
            (head, batches) -> {
              PendingRollback pending = PendingRollback.of(batches);
              State base = store.state(pending.toVersion().orElse(head.number()));
              return KeyLookup.withHash(store, input, base, PendingInput.of(pending.later()), hash);
            })
        .orElseThrow(
            () ->
                new BatchRefusedException(
                    ErrorCode.NOT_FOUND,
                    "The input '%s' has no record with the key %s. Nothing was accepted."
                        .formatted(input.name(), hash)));
  }

  private boolean isRepeatForDroppedInput(QuarantineRequest request) {
    return request.input().filter(name -> !job.hasInput(name)).isPresent()
        && store.acceptedAs(request.id()).isPresent();
  }

  private Submitted accept(
      QuarantineRequest request, Batch.Kind kind, Supplier<Operation> operation) {
    String input = request.input().orElseGet(() -> job.input(Optional.empty()).name());
    String content = content(request, kind);
    return store.attempt(
        request.id(),
        RequestKeys.of(input, content),
        attempt ->
            accept(
                Batch.of(request.id(), input, content, Instant.now(), operation.get()), attempt));
  }

  private Submitted accept(Batch batch, BatchAttempt attempt) {
    try (Upload upload = store.upload(attempt)) {
      Accepted accepted = upload.accept(batch);
      return new Submitted(accepted.inputVersion(), accepted.duplicate(), 0);
    }
  }

  private <T> T withPending(BiFunction<Version, List<Batch>, T> work) {
    try (PendingReader reader = new PendingReader(store)) {
      return reader.read(work);
    }
  }

  private static boolean marksRecordsOf(Input<?> input, Batch batch) {
    return batch.input().equals(input.name())
        && (batch.kind() == Batch.Kind.QUARANTINE || batch.kind() == Batch.Kind.RELEASE);
  }

  /**
   * Returns the keys, in hexadecimal, whose records a quarantine or a release will find under the
   * names that it gives. Returns nothing unless it and the batches before it are pending.
   */
  public Optional<Set<String>> keysFoundBy(
      Batch batch, long number, List<Operation.Revision> named, List<String> keyWords) {
    Input<?> input = job.input(Optional.of(batch.input()));
    List<RecordKey> keys = RecordKey.parseAll(input, keyWords, store.partitions());
    BiFunction<KeyLookup, RecordKey, List<String>> find =
        batch.kind() == Batch.Kind.RELEASE ? KeyLookup::quarantined : KeyLookup::present;
    Version head = store.head();
    if (number <= head.inputVersion()) {
      return Optional.empty();
    }
    List<Batch> before = store.batchesStillLogged(head.inputVersion(), number - 1);
    if (head.inputVersion() + before.size() < number - 1) {
      return Optional.empty();
    }
    KeyLookup lookup = lookUp(input, head, before, keys);
    return Optional.of(
        keys.stream()
            .filter(
                key ->
                    find.apply(lookup, key).stream()
                        .anyMatch(it -> named.contains(new Operation.Revision(key.hex(), it))))
            .map(RecordKey::hex)
            .collect(Collectors.toSet()));
  }

  KeyLookup lookUp(Input<?> input, Version head, List<Batch> batches, List<RecordKey> keys) {
    PendingRollback pending = PendingRollback.of(batches);
    State base = store.state(pending.toVersion().orElse(head.number()));
    return new KeyLookup(store, input, base, PendingInput.of(pending.later()), keys);
  }

  /** Returns whether a batch was asked for by these words alone, without a fingerprint. */
  public static boolean wasAskedByKeys(Batch batch, List<String> keys) {
    String reason = batch.operation() instanceof Operation.Quarantine own ? own.reason() : "";
    var request = new QuarantineRequest("any", Optional.empty(), keys, Optional.empty(), reason);
    return batch.content().equals(content(request, batch.kind()));
  }

  /** Returns what tells a repeat of a request from another one under the same id. */
  private static String content(QuarantineRequest request, Batch.Kind kind) {
    List<Object> asked =
        List.of(request.keys(), request.fingerprint().orElse(""), request.reason());
    return kind + "-" + UUID.nameUUIDFromBytes(Json.WIRE.write(asked));
  }
}
