package dev.deltaforge.spark.exchange;

import dev.deltaforge.engine.task.ShuffleBlock;
import dev.deltaforge.spark.shuffle.Bundles;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;

/**
 * Pieces of one workflow that travel together.
 *
 * @param gathering null if the pieces are for {@code to} itself
 */
public record Parcel(long workflow, Address to, Gathering gathering, List<Addressed> pieces) {
  /** Asks a relay to pass the pieces on once it has heard from so many shards under this key. */
  record Gathering(long key, int fromShard, int senders) {}

  /** A piece, and the worker that needs it. */
  record Addressed(Address to, Piece piece) {}

  /** Writes one frame that lists the pieces, and one for each bundle. */
  void writeTo(Wire wire) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    DataOutputStream list = new DataOutputStream(bytes);
    list.writeLong(workflow);
    list.writeUTF(to.toString());
    list.writeBoolean(gathering != null);
    if (gathering != null) {
      list.writeLong(gathering.key());
      list.writeInt(gathering.fromShard());
      list.writeInt(gathering.senders());
    }
    list.writeInt(pieces.size());
    for (Addressed addressed : pieces) {
      Piece piece = addressed.piece();
      if (gathering != null) {
        list.writeUTF(addressed.to().toString());
      }
      list.writeLong(piece.name().attempt());
      list.writeInt(piece.name().stage());
      list.writeInt(piece.name().shard());
      list.writeInt(piece.bundles().size());
    }
    wire.write(bytes.toByteArray());
    for (Addressed addressed : pieces) {
      for (ShuffleBlock bundle : addressed.piece().bundles()) {
        wire.write(Bundles.bytes(bundle));
      }
    }
  }

  /** Reads a parcel into its workflow's spool. If the workflow has none any more, it is skipped. */
  static Optional<Parcel> readFrom(Wire wire, LongFunction<Optional<Arrivals>> spools)
      throws IOException {
    DataInputStream list = new DataInputStream(new ByteArrayInputStream(wire.read()));
    long workflow = list.readLong();
    Address to = Address.parse(list.readUTF());
    Gathering gathering =
        list.readBoolean() ? new Gathering(list.readLong(), list.readInt(), list.readInt()) : null;
    Optional<Arrivals> spool = spools.apply(workflow);
    List<Addressed> pieces = new ArrayList<>();
    boolean isWhole = spool.isPresent();
    for (int left = list.readInt(); left > 0; left--) {
      Address receiver = gathering == null ? to : Address.parse(list.readUTF());
      Piece.Name name = new Piece.Name(list.readLong(), list.readInt(), list.readInt());
      List<ShuffleBlock> bundles = new ArrayList<>();
      for (int bundle = list.readInt(); bundle > 0; bundle--) {
        byte[] bytes = wire.read();
        Optional<ShuffleBlock> kept = spool.flatMap(open -> open.add(bytes));
        kept.ifPresent(bundles::add);
        isWhole &= kept.isPresent();
      }
      pieces.add(new Addressed(receiver, new Piece(name, bundles)));
    }
    return isWhole ? Optional.of(new Parcel(workflow, to, gathering, pieces)) : Optional.empty();
  }
}
