package dev.deltaforge.engine.batch;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.engine.schema.BodyFormat.BodyDecoder;
import dev.deltaforge.engine.schema.InputSchema;
import dev.deltaforge.store.text.ScalarText;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Hashes each field of a record apart, at any depth. So a line whose bytes are gone can still be
 * compared with another once a field has been dropped. Each hash has 24 bits for the field's path,
 * and 40 for its values. Part of the store's format. For one thread.
 */
public final class FieldHashes {
  private static final long VALUES = (1L << 40) - 1;

  private final Hasher64 hash;
  private final BodyDecoder decoder;
  private final List<Long> paths = new ArrayList<>();
  private final Node root;
  private final long[] sums;
  private final int[] inOrderOfPaths;
  private final RowWriter fields = new RowWriter();
  private final RowReader in = new RowReader();

  /** A field, or the elements of one. {@code index} is its place among the paths. */
  private record Node(int index, Shape shape, List<Node> children) {}

  /** Takes the fields of this schema version. */
  public FieldHashes(InputSchema schema, int version, byte[] secret) {
    hash = Hashing.xxh3_64(ByteBuffer.wrap(new Fingerprints(secret).finish()).getLong());
    Shape.Struct wanted = schema.asOf(version).current();
    decoder = new BodyDecoder(schema, wanted);
    root = nodeOf("", schema.bodyOf(wanted));
    sums = new long[paths.size()];
    inOrderOfPaths =
        IntStream.range(0, sums.length)
            .boxed()
            .sorted(Comparator.comparing(paths::get))
            .mapToInt(it -> it)
            .toArray();
  }

  /** Returns the hashes of a stored body, or none if the record has only its key. */
  public long[] of(byte[] row, int start, int end) {
    return paths.size() == 1 ? new long[0] : all(row, start, end);
  }

  /** Returns whether a stored body has, in these fields, what {@link #of} found in any version. */
  public boolean match(long[] earlier, byte[] row, int start, int end) {
    return paths.size() == 1
        || (earlier.length > 0 && Arrays.equals(inTheseFields(earlier), all(row, start, end)));
  }

  /** The same for two results of {@link #of}. */
  public boolean match(long[] earlier, long[] later) {
    return earlier.length > 0 && Arrays.equals(inTheseFields(earlier), inTheseFields(later));
  }

  private long[] inTheseFields(long[] hashes) {
    return LongStream.of(hashes).filter(it -> paths.contains(it & ~VALUES)).toArray();
  }

  private long[] all(byte[] row, int start, int end) {
    decoder.decode(row, start, end, fields.truncate(0));
    Arrays.fill(sums, 0);
    in.reset(fields.bytes(), 0);
    add(root, root.shape, 0);
    // The scales of the key's decimals follow the fields.
    sums[root.index] += hashOfBytes(in.position(), fields.length());
    long[] hashes = new long[sums.length];
    int count = 0;
    for (int index : inOrderOfPaths) {
      if (sums[index] != 0) {
        hashes[count++] = paths.get(index) | (sums[index] & VALUES);
      }
    }
    return count == hashes.length ? hashes : Arrays.copyOf(hashes, count);
  }

  private Node nodeOf(String path, Shape shape) {
    Node node = new Node(paths.size(), shape, new ArrayList<>());
    paths.add(hash.hashCharsToLong(path) & ~VALUES);
    Shape plain = shape.plain();
    if (plain instanceof Shape.Struct struct) {
      struct.fields().forEach(it -> node.children.add(nodeOf(path + "." + it.name(), it.shape())));
    } else if (plain instanceof Shape.Many many) {
      node.children.add(nodeOf(path + "[]", many.element()));
    } else if (plain instanceof Shape.SetOf set) {
      node.children.add(nodeOf(path + "[]", set.element()));
    } else if (plain instanceof Shape.MapOf map) {
      node.children.add(nodeOf(path + "[]", map.entry()));
    }
    return node;
  }

  /** {@code place} stands for the value's positions in the lists around it. */
  private void add(Node node, Shape shape, long place) {
    if (shape instanceof Shape.Maybe maybe) {
      if (in.readBoolean()) {
        add(node, maybe.value(), place);
      }
    } else if (shape instanceof Shape.Reversed reversed) {
      in.invert();
      add(node, reversed.value(), place);
      in.invert();
    } else {
      long value = valueOf(node, shape, place);
      sums[node.index] += hash.hashLongLongToLong(place, value);
    }
  }

  private long valueOf(Node node, Shape shape, long place) {
    if (shape instanceof Shape.Struct) {
      node.children.forEach(field -> add(field, field.shape, place));
    } else if (shape instanceof Shape.Choice choice) {
      return hash.hashCharsToLong(choice.names().get((int) in.readLong()));
    } else if (shape == Shape.Scalar.STRING || shape == Shape.Scalar.BYTES) {
      int start = in.position();
      shape.skip(in);
      return hashOfBytes(start, in.position());
    } else if (shape instanceof Shape.Scalar scalar) {
      return hash.hashCharsToLong(textOf(scalar));
    } else {
      Node element = node.children.get(0);
      long size = 0;
      while (in.readBoolean()) {
        add(element, element.shape, hash.hashLongLongToLong(place, size++));
      }
      // An absent element adds nothing by itself.
      return size;
    }
    return 0;
  }

  /** The text stays the same if an int becomes a long, a double or a decimal. */
  private String textOf(Shape.Scalar scalar) {
    if (scalar != Shape.Scalar.DOUBLE) {
      return ScalarText.read(scalar, in);
    }
    double value = in.readDouble();
    return Double.compare(value, (int) value) == 0
        ? Integer.toString((int) value)
        : Double.toHexString(value);
  }

  private long hashOfBytes(int from, int to) {
    return hash.hashBytesToLong(fields.bytes(), from, to - from);
  }
}
