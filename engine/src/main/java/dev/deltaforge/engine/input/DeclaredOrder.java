package dev.deltaforge.engine.input;

import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.graph.InputLayout;
import dev.deltaforge.engine.batch.BodyReader;
import dev.deltaforge.engine.batch.KeyOrder;
import dev.deltaforge.engine.batch.OrderEvent;
import dev.deltaforge.engine.batch.PartLayout;
import dev.deltaforge.engine.batch.Stamp;
import dev.deltaforge.engine.input.LiveFingerprints.Versions;
import dev.deltaforge.engine.input.PendingInput.PendingOperations;
import dev.deltaforge.engine.input.PendingInput.PendingOperations.Order;
import dev.deltaforge.engine.operator.OperatorContext;
import dev.deltaforge.engine.operator.OperatorFailures;
import dev.deltaforge.engine.schema.InputSchema;
import dev.deltaforge.engine.schema.Schemas;
import dev.deltaforge.engine.state.SetNames;
import dev.deltaforge.errors.Damage;
import dev.deltaforge.store.StorageClock;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.blob.BlobFile;
import dev.deltaforge.store.blob.BlobReader;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.store.model.State;
import dev.deltaforge.zset.SegmentReader;
import dev.deltaforge.zset.ZSetCursor;
import java.io.Serializable;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * Adds one rule to {@link KeyOrder}, for an input that is ordered by a field of its records: a key
 * has at least the value that its record holds. A record that was accepted before the input had
 * this order gave its key no stamp, so the key's next line reads the value from its body. As it
 * knows where a key's records lie, it also compares them across schema versions. For one thread.
 */
public final class DeclaredOrder {
  /** Where a record lies among the pending lines. */
  private record Place(int part, int line) {
    static final Place KEPT = new Place(-1, 0);
  }

  private final Config config;
  private final SegmentReader reader;
  private final Function<String, ZSetCursor> sets;
  private final InputSchema schema;
  private final List<String> fields;

  /** Null until a body is needed. */
  private Bodies bodies;

  /**
   * Where the records are that may hold values, or that a line may repeat in another schema
   * version. Most of it is empty if no record will be read.
   *
   * @param events as {@link PendingOperations#orderEvents}
   * @param orders as {@link PendingOperations#orders}
   * @param parts the first pending parts, as far as their records may be read
   * @param versions those of the pending parts, unless no record can be in quarantine in another
   *     one
   * @param hasSalvagedNoise see {@link SalvagedNoise}
   */
  @SuppressWarnings("ArrayRecordComponent") // Configs are never compared.
  public record Config(
      InputLayout input,
      Schemas schemas,
      List<OrderEvent> events,
      NavigableMap<Integer, Order> orders,
      List<Part> parts,
      BasisRecords bases,
      List<BlobFile> liveBlobs,
      List<BlobFile> quarantinedBlobs,
      NavigableMap<Integer, Versions> versions,
      boolean hasSalvagedNoise,
      byte[] secret)
      implements Serializable {
    public static Config of(
        Store store, InputLayout input, Schemas schemas, State state, PendingInput pending) {
      String name = input.name();
      var operations = pending.operations().getOrDefault(name, PendingOperations.EMPTY);
      InputSchema schema = schemas.of(input);
      boolean holdsValues =
          operations.orders().values().stream()
              .map(Order::field)
              .anyMatch(schema.current().names()::contains);
      boolean hasSalvagedNoise = SalvagedNoise.isIn(name, state, pending);
      boolean compares =
          (schema.versions().size() > 1 || hasSalvagedNoise)
              && (!operations.marks().isEmpty()
                  || !state.segments(SetNames.quarantined(name)).isEmpty());
      NavigableMap<Integer, Versions> versions =
          Versions.in(compares ? pending.batches().getOrDefault(name, List.of()) : List.of());
      List<Part> parts =
          Versions.differIn(versions.values())
                  || (compares && (hasSalvagedNoise || !schema.hasAllFieldsOfEveryVersion()))
              ? pending.allParts(name)
              : holdsValues ? pending.partsOfEarlierOrders(name) : List.of();
      State kept = holdsValues || compares ? state : State.EMPTY;
      return new Config(
          input,
          schemas,
          operations.orderEvents(),
          holdsValues ? operations.orders() : Collections.emptyNavigableMap(),
          parts,
          BasisRecords.of(store, name, parts),
          kept.blobFiles(SetNames.records(name)),
          kept.blobFiles(SetNames.quarantined(name)),
          versions,
          hasSalvagedNoise,
          compares ? store.secret() : new byte[0]);
    }

    /**
     * As {@link #of}, if a batch that is ordered by {@code field} came next. Its first part would
     * have the number that follows {@link #parts}.
     */
    public static Config beforeNextBatch(
        Store store,
        InputLayout input,
        Schemas schemas,
        State state,
        PendingInput pending,
        String field) {
      String name = input.name();
      List<Part> parts = pending.allParts(name);
      var operations = pending.operations().getOrDefault(name, PendingOperations.EMPTY);
      var orders = new TreeMap<>(operations.orders());
      Instant now = Instant.now();
      if (schemas.of(input).current().names().contains(field)) {
        now = now.plus(StorageClock.lagBehind(store.storage()));
      }
      // As a new order, which takes the value of every record that lacks a stamp of its own.
      orders.put(parts.size(), new Order(field, parts.size(), now.plus(Stamp.MOST_AHEAD)));
      return new Config(
          input,
          schemas,
          operations.orderEvents(),
          orders,
          parts,
          BasisRecords.of(store, name, parts),
          state.blobFiles(SetNames.records(name)),
          state.blobFiles(SetNames.quarantined(name)),
          Collections.emptyNavigableMap(),
          false,
          store.secret());
    }

    /** Returns the share of the partitions from {@code first} to {@code last}. */
    Config within(int first, int last) {
      return new Config(
          input,
          schemas,
          events,
          orders,
          parts,
          bases.within(first, last),
          liveBlobs.stream().filter(file -> file.overlaps(first, last)).toList(),
          quarantinedBlobs.stream().filter(file -> file.overlaps(first, last)).toList(),
          versions,
          hasSalvagedNoise,
          secret);
    }
  }

  /** {@code sets} opens a saved set by its name. */
  public DeclaredOrder(Config config, SegmentReader reader, Function<String, ZSetCursor> sets) {
    this.config = config;
    this.reader = reader;
    this.sets = sets;
    schema = config.schemas.of(config.input);
    fields = schema.current().names();
  }

  /** Returns whether the part's lines need their keys' saved stamps, even if they have none. */
  public boolean appliesTo(int part) {
    Map.Entry<Integer, Order> order = config.orders.floorEntry(part);
    return order != null && fields.contains(order.getValue().field());
  }

  /** Starts on a key, given its partition and its bytes, and an order that has started on it. */
  public Key start(RowWriter routedKey, KeyOrder order) {
    return new Key(routedKey, order);
  }

  /** Takes one key's pending lines, in the order of the log. */
  public final class Key {
    private final RowWriter routed;
    private final KeyOrder order;
    private Place winner = Place.KEPT;

    /** Where the record is that the winner has replaced. */
    private Place replaced;

    /** Whether that record stood in for a later line. */
    private boolean wasNoise;

    private long replacedSent;
    private long[] replacedFields;

    /** Null unless it was supplied. */
    private Stamp winningValue;

    private Key(RowWriter routed, KeyOrder order) {
      this.routed = routed;
      this.order = order;
    }

    /** Gives the key the value that a line of this part would be compared with. */
    public void advanceTo(int part) {
      order.advanceTo(part, config.events, this::prepareFor);
      takeValueOfRecordBefore(part);
    }

    /** Takes the events that follow the key's last line. */
    public void finish() {
      order.advanceTo(Integer.MAX_VALUE, config.events, this::prepareFor);
    }

    private void prepareFor(OrderEvent event) {
      if (event instanceof OrderEvent.SnapshotStart start && !start.keptKinds().isEmpty()) {
        takeValueOfRecordBefore(start.partsBefore());
      }
    }

    private void takeValueOfRecordBefore(int part) {
      if (appliesTo(part)) {
        takeValueOfRecord(config.orders.floorEntry(part).getValue());
      }
    }

    /** Returns the key's {@link KeyOrder#ownValidator}. */
    public long sent() {
      return order.ownValidator();
    }

    /** Spares a read: the line that has just won holds this {@link DeclaredOrder#valueIn}. */
    public void supplyValue(Stamp value) {
      winningValue = value;
    }

    /** As {@link KeyOrder#take}, and returns whether the line is now its key's. */
    public boolean wins(int part, int line, byte[] row, int keyEnd, int end) {
      advanceTo(part);
      long sentBefore = order.ownValidator();
      boolean hadStandIn = order.hasStandIn();
      long[] fieldsBefore = order.fieldsOfNoise();
      if (order.take(row, keyEnd, end) != KeyOrder.Outcome.WINS) {
        return false;
      }
      replaced = winner;
      wasNoise = hadStandIn;
      replacedSent = sentBefore;
      replacedFields = fieldsBefore;
      winner = new Place(part, line);
      winningValue = null;
      if (appliesTo(part) && PartLayout.stampOf(row, keyEnd, end).hasValue()) {
        order.tieValueToRecord();
      }
      return true;
    }

    /**
     * Returns whether the upsert that has just won, after another, repeats that one in the fields
     * of the live job. A damaged record is repeated by nothing but its own fingerprint.
     */
    public boolean repeatsLastLine() {
      Map.Entry<Integer, Versions> versions = config.versions.floorEntry(winner.part);
      return sent() == replacedSent
          || (versions != null
              && Damage.unlessDamaged(() -> repeatsIn(versions.getValue())).orElse(false));
    }

    private boolean repeatsIn(Versions versions) {
      long line =
          versions.stored() == versions.live() || order.hasStandIn()
              ? sent()
              : fingerprintOf(winner, versions.live());
      // A part that is not listed has the version of this line, so its fingerprint has decided.
      if (line == replacedSent || replaced.part >= config.parts.size()) {
        return line == replacedSent;
      } else if (!wasNoise) {
        return line == fingerprintOf(replaced, versions.live());
      } else if (order.hasStandIn() && config.hasSalvagedNoise) {
        return bodies().live.agree(replacedFields, order.fieldsOfNoise(), versions.live());
      } else if (order.hasStandIn() || winner.part >= config.parts.size()) {
        return false;
      }
      byte[] standIn = bodies().recordOf(routed, replaced).toArray();
      byte[] record = bodies().recordOf(routed, winner).toArray();
      return bodies()
          .live
          .repeats(record, replacedSent, replacedFields, standIn, routed.length(), versions.live());
    }

    /**
     * Returns the {@link LiveFingerprints#of fingerprint} of the record that the key began with.
     */
    public long fingerprintOfKept(int version) {
      return fingerprintOf(Place.KEPT, version);
    }

    private long fingerprintOf(Place place, int version) {
      return bodies().live.of(bodies().recordOf(routed, place), routed.length(), version);
    }

    /** Reads the record, unless the key's stamp accounts for it. */
    private void takeValueOfRecord(Order now) {
      String field = now.field();
      if (!order.hasRecord()
          || winner.part >= now.firstPart()
          || (order.stamp().hasValueOf(field) && order.isValueTiedToRecord())) {
        return;
      }
      Stamp value =
          winningValue != null && field.equals(lastField())
              ? winningValue
              : valueIn(bodies().recordOf(routed, winner), routed.length(), field);
      if (!value.isTime() || !value.time().isAfter(now.latest())) {
        order.adopt(value);
      }
    }
  }

  /** Returns the value that a record holds in the field of the last order. */
  public Stamp valueIn(RowWriter record, int keyEnd) {
    return valueIn(record, keyEnd, lastField());
  }

  private Stamp valueIn(RowWriter record, int keyEnd, String field) {
    RowReader in = new RowReader().reset(bodies().decoder.fieldsOf(record, keyEnd).bytes(), 0);
    return Stamp.heldBy(schema.current(), in, field);
  }

  private String lastField() {
    return config.orders.lastEntry().getValue().field();
  }

  private Bodies bodies() {
    if (bodies == null) {
      bodies = new Bodies();
    }
    return bodies;
  }

  /** Reads a key's record, whether that is pending, quarantined or live. */
  private final class Bodies {
    private final String input = config.input.name();
    private final LiveFingerprints live = new LiveFingerprints(schema, config.secret);
    private final ZSetCursor current = sets.apply(SetNames.records(input));
    private final ZSetCursor quarantined = sets.apply(SetNames.quarantined(input));
    private final BlobReader liveBodies = readerOf(config.liveBlobs);
    private final BlobReader quarantinedBodies = readerOf(config.quarantinedBlobs);
    private final RecordDecoder decoder = new RecordDecoder(schema, schema.current(), schema.key());
    private final RowWriter record = new RowWriter();

    RowWriter recordOf(RowWriter routed, Place place) {
      int keyEnd = routed.length();
      if (!place.equals(Place.KEPT)) {
        Part part = config.parts.get(place.part);
        try (BodyReader lines =
            new BodyReader(
                reader, part, config.input, config.schemas, config.bases.open(reader)::append)) {
          lines.read(place.line, OperatorContext.begin(record));
        }
      } else if (quarantined.select(routed.bytes(), keyEnd).next()) {
        QuarantinedRow.readRecord(quarantined, quarantinedBodies, record);
      } else if (current.select(routed.bytes(), keyEnd).next()) {
        liveBodies.read(current.row(), current.length(), record);
      } else {
        throw OperatorFailures.belowZero();
      }
      return record;
    }

    private BlobReader readerOf(List<BlobFile> files) {
      return new BlobReader(reader, files, RecordDecoder.namer(input, schema.key()));
    }
  }
}
