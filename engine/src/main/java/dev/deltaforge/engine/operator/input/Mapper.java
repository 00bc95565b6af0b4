package dev.deltaforge.engine.operator.input;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.api.graph.ContextLoader;
import dev.deltaforge.api.graph.InputLayout;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.batch.PartLayout;
import dev.deltaforge.engine.cost.MapWork;
import dev.deltaforge.engine.cost.MapWork.InputVolume;
import dev.deltaforge.engine.input.BasisRecords;
import dev.deltaforge.engine.input.BodyPacker;
import dev.deltaforge.engine.input.InputChange;
import dev.deltaforge.engine.input.InputStore;
import dev.deltaforge.engine.input.MapShare;
import dev.deltaforge.engine.input.SampleRotation;
import dev.deltaforge.engine.input.SentRows;
import dev.deltaforge.engine.operator.GroupCursor;
import dev.deltaforge.engine.operator.Operator;
import dev.deltaforge.engine.operator.OperatorContext;
import dev.deltaforge.engine.operator.OperatorFailures;
import dev.deltaforge.engine.operator.PrefetchingCursor.Lookups;
import dev.deltaforge.engine.operator.RowOutput;
import dev.deltaforge.engine.operator.Sink;
import dev.deltaforge.engine.operator.input.ChangeDetector.BodyReference;
import dev.deltaforge.engine.operator.input.InputCoordinator.InputConfig;
import dev.deltaforge.engine.operator.input.MapOutput.OutputHash;
import dev.deltaforge.engine.state.SetNames;
import dev.deltaforge.engine.state.SetWriter;
import dev.deltaforge.engine.state.StateEdit;
import dev.deltaforge.engine.watch.JobClasses;
import dev.deltaforge.engine.watch.TaskMonitor;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.model.State;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.Partitions;
import dev.deltaforge.zset.ZSetCursor;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies the real changes to the kept input, and maps them: the new record with weight +1, the old
 * with -1. What a record mapped to is not saved, only an {@link OutputHash}, which the old record
 * must give again. If the new record gives the same hash, nothing is sent and the old one is not
 * even mapped; the {@link EarlyCutoff} may know that after the first map. A full run maps every
 * record that is left, and retracts nothing.
 *
 * @param codec none for an input that only another job declares, whose records are stored and never
 *     decoded
 * @param read present if the input has a function. The codec is then that of its results
 */
public record Mapper<T>(
    InputLayout source,
    Shape key,
    Optional<Codec<T>> codec,
    Optional<Input<?>> read,
    Sink.Factory<T> output)
    implements Operator {
  private static final Logger LOG = LoggerFactory.getLogger(Mapper.class);

  /** A task maps at most so many records twice. */
  private static final int MOST_TRIALS = 100;

  @Override
  public String name() {
    return "map " + input();
  }

  public String input() {
    return source.name();
  }

  @Override
  public Kind kind() {
    return Kind.MAP;
  }

  @Override
  public Role role() {
    return Role.MAPS_RECORDS;
  }

  @Override
  public List<String> sets() {
    return List.of(
        SetNames.records(input()), SetNames.fingerprints(input()), SetNames.quarantined(input()));
  }

  @Override
  public List<String> auditedSets() {
    return List.of(SetNames.records(input()));
  }

  @Override
  public boolean savesRowsAsReceived() {
    return false;
  }

  @Override
  public Optional<String> violationIn(State next) {
    long records = next.digest(SetNames.records(input())).rows();
    long fingerprints = next.digest(SetNames.fingerprints(input())).rows();
    return records == fingerprints
        ? Optional.empty()
        : Optional.of(
            "there are %d kept records, but %d rows in %s"
                .formatted(records, fingerprints, SetNames.fingerprints(input())));
  }

  @Override
  public void copyNotes(State from, StateEdit to) {
    SentRows.in(from, input()).addTo(to, input());
  }

  @Override
  public Optional<Lookups> lookups() {
    return Optional.of(
        Lookups.ofKeys(key, List.of(SetNames.fingerprints(input()), SetNames.records(input())))
            .followedBy(
                (context, set, reader) -> InputConfig.of(context).store().prefetcher(set, reader)));
  }

  @Override
  public void run(Cursor delta, OperatorContext context) {
    Pass pass = new Pass(context);
    boolean isBulk = InputConfig.of(context).isBulk();
    Cursor changes = isBulk ? new BulkLoad.LastLines(delta, key, pass.result) : delta;
    walk(new GroupCursor(changes, key), pass, context);
    pass.failed.finish();
    pass.result.sent.put(input(), pass.made.sent());
    context.declareChange(pass.kept.finish());
    // This comes last, so that rows which are only hashed cannot make a key hot for real ones.
    for (SampleRotation.Slice slice : InputConfig.of(context).toCheck()) {
      pass.result.checked.add(SampleScan.walk(slice, key, context, pass::check));
    }
  }

  private void walk(GroupCursor changes, Pass pass, OperatorContext context) {
    MapShare share = InputConfig.of(context).share();
    if (context.shardInput().full() || share != null) {
      walkAll(changes, pass, context, share);
      return;
    }
    int stride = Math.max(1, InputConfig.of(context).sampleEvery());
    for (long seen = 0; changes.nextKey(); seen++) {
      if (seen % stride == 0) {
        context.withKey(changes, () -> pass.update(changes));
      }
    }
  }

  private void walkAll(GroupCursor changes, Pass pass, OperatorContext context, MapShare share) {
    KeptAndPending all = new KeptAndPending(context, SetNames.records(input()), changes, key);
    int partition = -1;
    long place = 0;
    while (all.next()) {
      int next = Partitions.of(all.keyed().key().bytes());
      place = next == partition ? place + 1 : 0;
      partition = next;
      if (share == null
          || (share.includes(input(), partition, place)
              && !share.defers(input(), all.keyed().key()))) {
        context.withKey(all.keyed(), () -> pass.mapAgain(all, changes));
      } else if (all.isPending()) {
        context.withKey(changes, () -> pass.replaceRecord(all.kept(), changes));
      }
    }
  }

  private void mapOnly(RowWriter fields, OperatorContext context) {
    ResultReader<?, ?> reader = readerFor(context);
    RowWriter seen = reader == null ? fields : reader.resultOf(fields);
    decodeInto(output.open(context).lanes(), new RowReader(), seen, 1, context);
  }

  /** Returns null unless the input has a function. */
  private ResultReader<?, ?> readerFor(OperatorContext context) {
    return read.isEmpty() ? null : ResultReader.of(read.get(), InputConfig.of(context).resultKey());
  }

  private void decodeInto(
      List<Sink<T>> lanes, RowReader in, RowWriter fields, int weight, OperatorContext context) {
    for (Sink<T> lane : lanes) {
      lane.accept(codec.orElseThrow().read(in.reset(fields.bytes(), 0)), weight);
    }
    context.sendWaiting();
  }

  private final class Pass {
    private final OperatorContext context;
    private final InputChange result;
    private final MapOutput made;
    private final EarlyCutoff cutoff;

    /** Null unless the input has a function, which then takes the place of the cutoff. */
    private final ResultReader<?, ?> reader;

    /** What the row of the fingerprints has of the last new record's result. It may be empty. */
    private final RowWriter resultHash = new RowWriter();

    private final FailedRecords failed = new FailedRecords(input(), name(), key);
    private final InputStore kept;
    private final BasisRecords.Reader bases;
    private final ZSetCursor fingerprints;
    private final SetWriter fingerprintChanges;
    private final RowWriter oldRecord = new RowWriter();
    private final RowWriter newRecord = new RowWriter();
    private final RowWriter savedFingerprint = new RowWriter();
    private final RowWriter oldFingerprint = new RowWriter();
    private final RowWriter newFingerprint = new RowWriter();
    private final RowReader in = new RowReader();
    private final TaskMonitor monitor = TaskMonitor.current();
    private boolean followsException;
    private boolean hasSameResult;
    private long trials;
    private RowWriter currentFields;
    private List<Sink<T>> lanes;

    /** This is allocated beforehand, since the failure may be that the heap is full. */
    private final Supplier<Optional<Runnable>> afresh = this::mapsAfresh;

    Pass(OperatorContext context) {
      this.context = context;
      result = InputChange.of(context);
      boolean dry = InputConfig.of(context).sampleEvery() > 0;
      made = new MapOutput(dry ? RowOutput.NOWHERE : context.output(), context);
      context.divertTo(made);
      if (InputConfig.of(context).triesLaterMaps()) {
        context.tryLaterMaps();
      }
      cutoff = new EarlyCutoff(context);
      reader = readerFor(context);
      lanes = output.openWithGate(context, cutoff::passes).lanes();
      kept = new InputStore(context, source, InputConfig.of(context).store());
      bases = InputConfig.of(context).bases().open(context.reader());
      fingerprints = context.saved(SetNames.fingerprints(input()));
      fingerprintChanges = context.changes(SetNames.fingerprints(input()));
    }

    void update(GroupCursor change) {
      int keyEnd = change.key().length();
      boolean existed = change.in(fingerprints).next();
      copy(existed ? fingerprints : null, savedFingerprint);
      replaceRecord(existed ? kept.find(change) : null, change);
      if (existed) {
        made.hold();
      }
      InputVolume fresh = map(newRecord, keyEnd, 1, newFingerprint);
      if (existed && made.hash() == OutputHash.outputHash(savedFingerprint) && made.tryToDrop()) {
        result.add(
            new MapWork(
                new InputVolume(kept.replacedLength(), fresh.rows()), fresh, fresh.bytes(), 0));
      } else {
        InputVolume old = retract(keyEnd);
        result.add(new MapWork(old, fresh, old.bytes() + fresh.bytes(), made.release()));
      }
      fingerprintChanges.replace(savedFingerprint, newFingerprint);
    }

    void mapAgain(KeptAndPending all, GroupCursor change) {
      if (all.isPending()) {
        replaceRecord(all.kept(), change);
      } else {
        kept.readUnchanged(all.kept(), all.keyed().key().length(), newRecord);
      }
      result.add(
          MapWork.atMost(
              InputVolume.NONE, map(newRecord, all.keyed().key().length(), 1, newFingerprint)));
      fingerprintChanges.replace(savedFingerprint, newFingerprint);
    }

    /**
     * Maps a kept record again, throws unless that gives its saved hash, and returns its size.
     *
     * <p>The record may have been mapped with more heap or time than this run has. It is then
     * skipped, since the run does not need its rows.
     */
    int check(GroupCursor fingerprint) {
      Supplier<Object> record =
          () -> List.of(input(), ByteBuffer.wrap(fingerprint.key().toArray()));
      if (monitor.wasRestartedFor(record)) {
        LOG.warn(
            "The sampled check skips the record {} of '{}', which needs more heap or time than this run has.",
            fingerprint.keyText(),
            input());
        result.skippedSample = true;
        return 0;
      }
      return monitor.tryOptional(record, () -> compare(fingerprint));
    }

    private int compare(GroupCursor fingerprint) {
      copy(fingerprint, savedFingerprint);
      context.withKey(
          fingerprint,
          () -> {
            if (kept.tryRead(fingerprint, oldRecord) && codec.isPresent()) {
              RowWriter fields = kept.fieldsOf(oldRecord, fingerprint.key().length());
              made.beginTrial();
              cutoff.passAll();
              decodeInto(lanes, in, seenOf(fields), 1, context);
              if (made.hash() != OutputHash.outputHash(savedFingerprint)) {
                throw OperatorFailures.mapsDifferently();
              }
            }
          });
      return oldRecord.length();
    }

    private InputVolume retract(int keyEnd) {
      int headEnd = keyEnd + PartLayout.FINGERPRINT;
      // A record replaces itself only if its kept body is damaged.
      boolean isRepair =
          Math.min(newRecord.length(), savedFingerprint.length()) >= headEnd
              && Arrays.equals(newRecord.bytes(), 0, headEnd, savedFingerprint.bytes(), 0, headEnd);
      InputVolume old =
          map(isRepair ? newRecord : kept.readReplaced(oldRecord), keyEnd, -1, oldFingerprint);
      if (failed.isEmpty()
          && !Arrays.equals(
              oldFingerprint.bytes(),
              0,
              oldFingerprint.length(),
              savedFingerprint.bytes(),
              0,
              savedFingerprint.length())) {
        throw OperatorFailures.mapsDifferently();
      }
      return old;
    }

    private void replaceRecord(Cursor stored, GroupCursor change) {
      boolean isUpsert = change.next() && change.length() > change.key().length();
      if (isUpsert && BodyReference.endsAt(change, change.length())) {
        BodyReference.read(change, source, context, newRecord);
      } else if (isUpsert && BodyReference.isToBasis(change, change.length())) {
        BodyReference.readBasis(change, change.length(), bases, newRecord);
      } else if (isUpsert && BodyReference.isToQuarantined(change)) {
        if (!kept.readQuarantined(change, newRecord)) {
          throw OperatorFailures.belowZero();
        }
      } else if (isUpsert && PackedRecords.isPacked(change)) {
        PackedRecords.unpack(change, newRecord);
      } else if (isUpsert && BodyPacker.hasPacked(change)) {
        kept.replaceByPacked(stored, change, newRecord);
        return;
      } else {
        copy(isUpsert ? change : null, newRecord);
      }
      kept.replace(stored, newRecord, change.key().length());
    }

    /**
     * Maps the record, if there is one, and fills {@code fingerprintRow} with what is saved of
     * that.
     */
    private InputVolume map(RowWriter record, int keyEnd, int weight, RowWriter fingerprintRow) {
      made.begin();
      fingerprintRow.truncate(0);
      if (record.length() == 0) {
        return InputVolume.NONE;
      }
      int rest = keyEnd + PartLayout.FINGERPRINT;
      if (codec.isPresent() && !runMapsChecked(record, keyEnd, weight)) {
        return InputVolume.NONE;
      }
      InputVolume volume = new InputVolume(record.length(), made.rows());
      fingerprintRow.writeBytes(record.bytes(), 0, rest);
      // A result may hold things that no row depends on, so the old one need not come out the same.
      if (weight < 0) {
        fingerprintRow.writeBytes(
            savedFingerprint.bytes(), rest, savedFingerprint.length() - OutputHash.BYTES);
      } else {
        fingerprintRow.writeBytes(resultHash.bytes(), 0, resultHash.length());
      }
      OutputHash.write(fingerprintRow, made.hash(), volume);
      return volume;
    }

    /**
     * An exception that {@code tryMap} collects may leave a buffer half full, and to load the job
     * afresh for each would take too long. So the next record that passes must give the same rows
     * twice.
     */
    private boolean runMapsChecked(RowWriter record, int keyEnd, int weight) {
      boolean isSuspect = followsException;
      boolean isMapped = runMaps(record, keyEnd, weight);
      // A record that was cut off has not tried the later maps.
      followsException =
          monitor.takeCollected() || (isSuspect && (hasSameResult || cutoff.hasDropped()));
      if (!isSuspect || followsException || !failed.isEmpty() || trials++ >= MOST_TRIALS) {
        return isMapped;
      }
      long first = made.hash();
      made.beginTrial();
      isMapped = runMaps(record, keyEnd, weight);
      if (isMapped && made.hash() != first) {
        monitor.noteCutShort();
        throw OperatorFailures.mapsDifferentlyAfterException();
      }
      return isMapped;
    }

    /** Returns false if the job's code fails on the record. */
    private boolean runMaps(RowWriter record, int keyEnd, int weight) {
      RowWriter fields = kept.fieldsOf(record, keyEnd);
      failed.enter(record, keyEnd, weight < 0);
      currentFields = fields;
      try {
        if (weight < 0) {
          cutoff.passAll();
          decodeInto(lanes, in, seenOf(fields), weight, context);
        } else if (reader != null) {
          mapResult(record, keyEnd, fields);
        } else {
          mapNew(fields, OutputHash.resultHash(savedFingerprint, keyEnd + PartLayout.FINGERPRINT));
          resultHash.truncate(0);
          cutoff.hash().ifPresent(hash -> resultHash.writeFixed(hash, Long.BYTES));
        }
        failed.leave();
        return true;
      } catch (Throwable e) {
        // The task has failed. It sends nothing more, and goes on only to find other such records.
        made.discardAll();
        context.sendWaiting();
        if (!failed.blame(e, afresh)) {
          throw e;
        }
        lanes = output.openWithGate(context, cutoff::passes).lanes();
        return false;
      }
    }

    private RowWriter seenOf(RowWriter fields) {
      return reader == null ? fields : reader.resultOf(fields);
    }

    /** A record whose result is that of the one it replaces goes no further. */
    private void mapResult(RowWriter record, int keyEnd, RowWriter fields) {
      RowWriter seen = reader.resultOf(fields);
      byte[] hash = reader.hashOf(record.bytes(), Partitions.PREFIX, keyEnd, seen);
      resultHash.truncate(0).writeBytes(hash, 0, hash.length);
      int start = keyEnd + PartLayout.FINGERPRINT;
      int end = savedFingerprint.length() - OutputHash.BYTES;
      hasSameResult =
          end > start && Arrays.equals(hash, 0, hash.length, savedFingerprint.bytes(), start, end);
      if (hasSameResult) {
        made.assume(savedFingerprint);
      } else {
        cutoff.passAll();
        decodeInto(lanes, in, seen, 1, context);
      }
    }

    private void mapNew(RowWriter fields, Optional<Long> savedResult) {
      cutoff.begin(fields.length(), savedResult);
      decodeInto(lanes, in, fields, 1, context);
      if (cutoff.hasDropped() && cutoff.hash().isPresent()) {
        made.assume(savedFingerprint);
      } else if (cutoff.hasDropped()) {
        mapNew(fields, Optional.empty());
      }
    }

    private Optional<Runnable> mapsAfresh() {
      return context
          .freshCopy()
          .map(
              copy ->
                  () -> {
                    try (var unused = ContextLoader.set(copy.loader())) {
                      ((Mapper<?>) copy.operator()).mapOnly(currentFields, context);
                    } catch (RuntimeException e) {
                      // Another load may have taken its port or its lock.
                      throw JobClasses.areTainted(copy.loader())
                          ? new DeltaForgeException(
                              ErrorCode.UNAVAILABLE, "A copy of the job was discarded.", e)
                          : e;
                    } finally {
                      ((JobClasses) copy.loader()).pools().close();
                    }
                  });
    }

    private void copy(Cursor row, RowWriter into) {
      into.truncate(0);
      if (row != null) {
        into.writeBytes(row.row(), 0, row.length());
      }
    }
  }
}
