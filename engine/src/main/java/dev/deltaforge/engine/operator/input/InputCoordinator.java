package dev.deltaforge.engine.operator.input;

import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.graph.InputLayout;
import dev.deltaforge.engine.batch.OrderEvent;
import dev.deltaforge.engine.cost.MapWork;
import dev.deltaforge.engine.input.BasisRecords;
import dev.deltaforge.engine.input.BodyPacker;
import dev.deltaforge.engine.input.DeclaredOrder;
import dev.deltaforge.engine.input.InputChange;
import dev.deltaforge.engine.input.InputStore;
import dev.deltaforge.engine.input.InputStores;
import dev.deltaforge.engine.input.LastingQuarantine;
import dev.deltaforge.engine.input.MapShare;
import dev.deltaforge.engine.input.OrderSweep;
import dev.deltaforge.engine.input.PendingInput;
import dev.deltaforge.engine.input.PendingInput.PendingOperations;
import dev.deltaforge.engine.input.SampleRotation;
import dev.deltaforge.engine.input.SourceCoordinator;
import dev.deltaforge.engine.job.InputFunction;
import dev.deltaforge.engine.operator.Operator;
import dev.deltaforge.engine.operator.OperatorContext;
import dev.deltaforge.engine.operator.ShardInput;
import dev.deltaforge.engine.state.SetNames;
import dev.deltaforge.engine.state.StateEdit;
import dev.deltaforge.engine.state.StateEdit.Addition;
import dev.deltaforge.errors.Damage;
import dev.deltaforge.store.model.Operation;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.Partitions;
import dev.deltaforge.zset.SegmentReader;
import dev.deltaforge.zset.ZSetCursor;
import java.io.Serializable;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * The driver's part of the input steps, like Flink's {@code SourceCoordinator}. It assigns the
 * pending parts to the shards that read them, and adds up the change that the tasks find. All
 * inputs share one, because the limit on open files and the size of the change are those of the
 * whole run.
 */
public final class InputCoordinator
    implements SourceCoordinator<InputCoordinator.InputConfig, InputChange> {
  private static final int MOST_FILES_READ_IN_PLACE = 256;

  private final Context run;
  private final PendingInput pending;
  private final InputStores stores;
  private final long salt;
  private final long pendingBytes;
  private final double meanRecordBytes;
  private final Map<String, byte[]> resultKeys = new HashMap<>();
  private final List<String> inputNames;

  /** Null until the maps of an incremental run start, as its size follows the change. */
  private SampleRotation rotation;

  /** By shard and input, the parts that the shard reads, by their place in the input's order. */
  private final Map<Integer, Map<String, Map<Integer, Part>>> partsByShard = new TreeMap<>();

  /**
   * By input, the parts whose records are so large that the maps read them directly from the batch.
   */
  private final Map<String, Map<Integer, Part>> partsInPlace = new HashMap<>();

  /** The inputs that need an {@link OrderSweep}. */
  private final List<String> swept;

  /** The inputs that take a {@link BulkLoad}. */
  private final List<String> bulk;

  /** By input, its {@link IdleMarkers#currentBasis}. */
  private final Map<String, Long> currentBases = new HashMap<>();

  /** By input, what {@link #namingQuarantined} makes of its operations. */
  private final Map<String, PendingOperations> operations = new HashMap<>();

  private final InputChange found = new InputChange();
  private final InputChange mapped = new InputChange();

  /** Throws if a later job has given one of the {@code inputs} another key. */
  public InputCoordinator(Context run, List<InputLayout> inputs, PendingInput pending) {
    this.run = run;
    this.pending = pending;
    pendingBytes = pending.writtenBytes();
    meanRecordBytes = pending.meanRecordBytes();
    inputs.forEach(input -> operations.put(input.name(), namingQuarantined(input)));
    pending.operations().forEach(this::assignParts);
    chooseInPlace();
    bulk =
        pending.parts().keySet().stream().filter(it -> BulkLoad.suits(it, pending, run)).toList();
    swept =
        pending.parts().keySet().stream()
            .filter(it -> OrderSweep.isNeeded(it, run.base(), pending))
            .toList();
    for (String input : pending.parts().keySet()) {
      if (!swept.contains(input)) {
        currentBases.put(input, IdleMarkers.currentBasis(input, pending, run));
      }
    }
    inputNames = inputs.stream().map(InputLayout::name).toList();
    stores = new InputStores(run, inputs, pending);
    salt = ByteBuffer.wrap(run.store().secret()).getLong();
    for (String input : inputNames) {
      InputFunction function = InputFunction.of(run.job(), input);
      if (function.exists()) {
        resultKeys.put(input, ResultReader.keyOf(run.store().secret(), function));
      }
    }
  }

  @Override
  public InputChange found() {
    return found;
  }

  @Override
  public MapWork mapped() {
    return mapped.work;
  }

  @Override
  public boolean skippedSample() {
    return mapped.skippedSample;
  }

  @Override
  public ShardInput sampling(ShardInput real, int stride) {
    return real.mapConfigs(
        config -> config instanceof InputConfig own ? own.sampling(stride) : config);
  }

  @Override
  public MapWork sampled(Serializable result) {
    return result instanceof InputChange own ? own.work : MapWork.NONE;
  }

  @Override
  public void addBusyShards(Operator operator, boolean full, BitSet busy) {
    if (operator instanceof PendingScan scan) {
      partsByShard.keySet().forEach(busy::set);
      if (!operationsOf(scan.input()).marks().isEmpty()) {
        busy.set(0);
      }
    } else if (operator instanceof BodyFetch && bulk.contains(inputOf(operator))) {
      partsByShard.keySet().forEach(busy::set);
    } else if ((operator instanceof ChangeDetector detector && swept.contains(detector.input()))
        || (operator instanceof Mapper && (full || pending.share().isPresent()))) {
      // These pass over all that is kept, whether or not a line names it.
      busy.set(0, run.shards().count());
    } else if (operator instanceof Mapper) {
      IntStream.range(0, run.shards().count())
          .filter(shard -> !slicesOf(operator, shard).isEmpty())
          .forEach(busy::set);
    }
  }

  private List<SampleRotation.Slice> slicesOf(Operator mapper, int shard) {
    if (rotation == null) {
      rotation = new SampleRotation(run.base(), inputNames, run.shards(), found);
      inputNames.stream()
          .filter(it -> pending.share().isEmpty() && !operationsOf(it).marks().isEmpty())
          .forEach(rotation::checkOneOf);
    }
    return rotation.slicesOf(inputOf(mapper), shard);
  }

  @Override
  public InputConfig configFor(Operator operator, int shard, boolean full) {
    String input = inputOf(operator);
    Map<String, Map<Integer, Part>> parts =
        operator instanceof PendingScan || operator instanceof BodyFetch
            ? partsByShard.getOrDefault(shard, Map.of())
            : partsInPlace;
    boolean packs = operator instanceof BodyFetch && packs(input);
    boolean findsKeys = operator.role() == Operator.Role.FINDS_KEYS;
    return new InputConfig(
        parts.getOrDefault(input, Map.of()),
        findsKeys ? operationsOf(input) : null,
        currentBases.getOrDefault(input, IdleMarkers.NO_BASIS),
        pending.replaced().contains(input),
        swept.contains(input),
        bulk.contains(input),
        packs,
        storeFor(operator, input, shard, full),
        operator instanceof ChangeDetector ? stores.orderFor(input, shard) : null,
        found.needsBases && operator.role().writes()
            ? stores.basesFor(input, shard)
            : BasisRecords.NONE,
        salt,
        operator instanceof Mapper ? resultKeys.get(input) : null,
        0,
        pending.share().orElse(null),
        pending.triesLaterMaps(),
        operator instanceof Mapper && !full ? slicesOf(operator, shard) : List.of());
  }

  @Override
  public void accept(Operator operator, List<Addition> written, InputChange result) {
    if (result != null) {
      (operator.role().writes() ? mapped : found).add(result);
      found.inserted -= result.superseded;
    }
  }

  @Override
  public void applyTo(StateEdit next) {
    stores.apply(mapped, next);
    mapped.sent.forEach((input, rows) -> rows.addTo(next, input));
    // The run may have turned full after the sample was planned.
    if (!mapped.checked.isEmpty()) {
      rotation.advance(mapped, next);
    }
  }

  /** Superseded parts are left out, unless they may decide whether a record stays in quarantine. */
  private void assignParts(String input, PendingOperations operations) {
    boolean needsAll =
        LastingQuarantine.needsSupersededParts(run.store(), run.base(), input, operations);
    List<Part> all = pending.allParts(input);
    // A snapshot keeps the stamps of earlier lines. One that resets them cures their damage.
    int[] numbers =
        IntStream.range(0, all.size())
            .filter(
                i ->
                    needsAll
                        || i >= operations.forgottenParts()
                        || (operations.stampedParts().get(i) && hasSoundIndex(all.get(i))))
            .toArray();
    List<Part> inOrder = IntStream.of(numbers).mapToObj(all::get).toList();
    int[] readers =
        run.runner().readers(inOrder.stream().map(Part::position).toList(), run.shards().count());
    for (int i = 0; i < readers.length; i++) {
      partsByShard
          .computeIfAbsent(readers[i], none -> new TreeMap<>())
          .computeIfAbsent(input, none -> new TreeMap<>())
          .put(numbers[i], inOrder.get(i));
    }
  }

  private boolean hasSoundIndex(Part part) {
    try (SegmentReader reader = new SegmentReader(run.store().storage())) {
      return Damage.foundBy(
              () -> {
                Cursor index = reader.cursor(part.index());
                for (int line = 0; line < part.lines(); line++) {
                  PendingScan.advance(index, part, line);
                }
              })
          .isEmpty();
    }
  }

  /** Any task may open all files that are read in place, so there is a limit to those. */
  private void chooseInPlace() {
    long leastBytes = run.runner().thresholds().blobs().inPlaceBytes();
    Set<String> files = new HashSet<>();
    for (Map<String, Map<Integer, Part>> ofShard : partsByShard.values()) {
      for (String input : ofShard.keySet()) {
        for (Map.Entry<Integer, Part> placed : ofShard.get(input).entrySet()) {
          Part part = placed.getValue();
          String file = part.bodies().file();
          if (part.hasPlainBodies()
              && part.rawBytes() >= leastBytes * part.wholeLines()
              && part.wholeLines() > 0
              && (files.contains(file) || files.size() < MOST_FILES_READ_IN_PLACE)) {
            files.add(file);
            partsInPlace.computeIfAbsent(input, none -> new HashMap<>()).put(placed.getKey(), part);
          }
        }
      }
    }
  }

  private InputStore.Config storeFor(Operator operator, String input, int shard, boolean full) {
    if (operator instanceof ChangeDetector) {
      return stores.configForRepeats(input, shard).orElse(null);
    } else if (operator.role() == Operator.Role.FINDS_KEYS) {
      return null;
    }
    return !(operator instanceof BodyFetch)
        ? stores.configFor(input, shard, full)
        : packs(input) ? stores.configForPacking(input) : stores.configForPending();
  }

  /**
   * To unpack a body costs more than a shuffle within one machine saves. In a small run, so does
   * the dictionary.
   */
  private boolean packs(String input) {
    double bytes =
        bulk.contains(input) ? pendingBytes : meanRecordBytes * (found.inserted + found.updated);
    return !run.runner().isOnOneMachine()
        && bytes > run.shards().count() * run.runner().thresholds().spills().smallRunBytes();
  }

  private PendingOperations operationsOf(String input) {
    return operations.getOrDefault(input, PendingOperations.EMPTY);
  }

  /**
   * A release of all records, and the date of a snapshot, also reach the quarantined records that
   * no line names.
   */
  private PendingOperations namingQuarantined(InputLayout input) {
    PendingOperations given =
        pending.operations().getOrDefault(input.name(), PendingOperations.EMPTY);
    boolean releasesAll =
        given.marks().containsKey(Operation.Revision.ALL.key()) && given.snapshots().isEmpty();
    boolean isDated =
        given.orderEvents().stream()
            .anyMatch(it -> it instanceof OrderEvent.SnapshotEnd end && end.newest().hasValue());
    if (!releasesAll && !isDated) {
      return given;
    }

    Map<String, List<PendingOperations.Mark>> marks = new HashMap<>(given.marks());
    try (SegmentReader reader = new SegmentReader(run.store().storage())) {
      ZSetCursor rows = reader.set(run.base().segments(SetNames.quarantined(input.name())));
      RowReader in = new RowReader();
      for (int partition = 0; partition < run.store().partitions(); partition++) {
        for (Cursor row = rows.selectPartition(partition); row.next(); ) {
          input.keyShape().skip(in.reset(row.row(), Partitions.PREFIX));
          marks.putIfAbsent(KeyHistory.keyOf(row.row(), in.position()), List.of());
        }
      }
    }
    return new PendingOperations(
        given.snapshots(), marks, given.orders(), given.orderEvents(), given.stampedParts());
  }

  private static String inputOf(Operator operator) {
    if (operator instanceof PendingScan scan) {
      return scan.input();
    } else if (operator instanceof ChangeDetector detector) {
      return detector.input();
    } else if (operator instanceof BodyFetch fetch) {
      return fetch.input().name();
    } else if (operator instanceof Mapper<?> mapper) {
      return mapper.input();
    } else if (operator instanceof OrderWriter order) {
      return order.input();
    }
    return ((QuarantineWriter) operator).input().name();
  }

  /**
   * What the {@link InputCoordinator} tells one operator of one input, in one task. A task's
   * configs refer to the same parts and files, so those are serialized once.
   *
   * @param parts by their place in the input's order. For {@link PendingScan} and {@link
   *     BodyFetch}, those that this shard reads. For the others, those of all shards whose records
   *     are read in place
   * @param operations the pending snapshots, quarantines and releases. Null once the keys are found
   * @param currentBasis as {@link IdleMarkers#currentBasis}
   * @param replaced whether the pending parts are all that the input is now to hold
   * @param sweeps whether the input needs an {@link OrderSweep}
   * @param isBulk whether they come as a {@link BulkLoad}
   * @param packs whether {@link BodyFetch} is to use a {@link BodyPacker}
   * @param store what reads the input's records. Null until the keys are found, except for a {@link
   *     ChangeDetector} that must look for damage
   * @param order what reads order values from records. Only the {@link ChangeDetector} has it
   * @param bases where the markers whose keys have changed find their bodies
   * @param salt a secret of the store's, for hashes in which crafted input must not be able to
   *     cause collisions
   * @param resultKey for the mapper of an input that has a function, its {@link ResultReader#keyOf}
   * @param sampleEvery in a sample, of how many changed records one is mapped; otherwise 0
   * @param share what a slice of a full run is to map; otherwise null
   * @param toCheck the kept records that a mapper is to map again
   */
  @SuppressWarnings("ArrayRecordComponent") // Configs are never compared.
  record InputConfig(
      Map<Integer, Part> parts,
      PendingOperations operations,
      long currentBasis,
      boolean replaced,
      boolean sweeps,
      boolean isBulk,
      boolean packs,
      InputStore.Config store,
      DeclaredOrder.Config order,
      BasisRecords bases,
      long salt,
      byte[] resultKey,
      int sampleEvery,
      MapShare share,
      boolean triesLaterMaps,
      List<SampleRotation.Slice> toCheck)
      implements Serializable {
    static InputConfig of(OperatorContext context) {
      return context.config(InputConfig.class);
    }

    InputConfig sampling(int stride) {
      return new InputConfig(
          parts,
          operations,
          currentBasis,
          replaced,
          sweeps,
          isBulk,
          packs,
          store,
          order,
          bases,
          salt,
          resultKey,
          stride,
          share,
          triesLaterMaps,
          List.of());
    }
  }
}
