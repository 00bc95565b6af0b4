package dev.deltaforge.api.codec;

import java.io.Serializable;
import java.util.List;

/** The layout of encoded values: enough to read or write them without the job's classes. */
public sealed interface Shape extends Serializable {
  /** Moves {@code in} past one value. */
  void skip(RowReader in);

  /** Returns whether a value of this shape can be or hold such a scalar, at any depth. */
  default boolean holds(Scalar scalar) {
    if (this instanceof Struct struct) {
      return struct.fields().stream().anyMatch(field -> field.shape().holds(scalar));
    } else if (this instanceof Maybe maybe) {
      return maybe.value().holds(scalar);
    } else if (this instanceof Many many) {
      return many.element().holds(scalar);
    } else if (this instanceof SetOf set) {
      return set.element().holds(scalar);
    } else if (this instanceof MapOf map) {
      return map.entry().holds(scalar);
    }
    return this instanceof Reversed reversed ? reversed.value().holds(scalar) : this == scalar;
  }

  /** Returns the shape of a value that is present, without {@link Maybe} or {@link Reversed}. */
  default Shape plain() {
    if (this instanceof Maybe maybe) {
      return maybe.value().plain();
    }
    return this instanceof Reversed reversed ? reversed.value().plain() : this;
  }

  /** Returns whether this is a {@link Maybe}, in either order. */
  default boolean mayBeAbsent() {
    return this instanceof Reversed reversed
        ? reversed.value().mayBeAbsent()
        : this instanceof Maybe;
  }

  /**
   * A single value. Both {@code INT} and {@code LONG} are written as longs. A constant's position
   * enters the signatures of steps, so new ones go last.
   */
  enum Scalar implements Shape {
    BOOLEAN,
    INT,
    LONG,
    DOUBLE,
    DECIMAL,
    STRING,
    FLOAT,
    DATE,
    INSTANT,
    UUID,
    BYTES;

    @Override
    public void skip(RowReader in) {
      switch (this) {
        case BOOLEAN -> in.readBoolean();
        case INT, LONG, DATE -> in.readLong();
        case DOUBLE -> in.readDouble();
        case DECIMAL -> Decimals.skip(in);
        case STRING -> in.skipString();
        case FLOAT -> in.readFloat();
        case INSTANT -> in.readInstant();
        case UUID -> in.readUuid();
        case BYTES -> in.skipBinary();
      }
    }
  }

  /** One of an enum's constants, written as its position. */
  record Choice(List<String> names) implements Shape {
    @Override
    public void skip(RowReader in) {
      in.readLong();
    }
  }

  /** False, or true and a value. */
  record Maybe(Shape value) implements Shape {
    @Override
    public void skip(RowReader in) {
      if (in.readBoolean()) {
        value.skip(in);
      }
    }
  }

  /** True before each element, and false after the last. */
  record Many(Shape element) implements Shape {
    @Override
    public void skip(RowReader in) {
      while (in.readBoolean()) {
        element.skip(in);
      }
    }
  }

  /** As {@link Many}, with elements whose bytes are distinct and ascending. */
  record SetOf(Shape element) implements Shape {
    @Override
    public void skip(RowReader in) {
      while (in.readBoolean()) {
        element.skip(in);
      }
    }
  }

  /** As {@link Many} of {@link #entry}, with keys whose bytes are distinct and ascending. */
  record MapOf(Shape key, Shape value) implements Shape {
    /** Returns the shape of one key with its value. */
    public Struct entry() {
      return new Struct(List.of(new Field("key", key), new Field("value", value)));
    }

    /** Returns whether each key is a single value, and so can name a field of a JSON object. */
    public boolean hasSimpleKeys() {
      return key instanceof Scalar || key instanceof Choice;
    }

    @Override
    public void skip(RowReader in) {
      while (in.readBoolean()) {
        key.skip(in);
        value.skip(in);
      }
    }
  }

  /** A value with all its bits inverted, so that it sorts in reverse. */
  record Reversed(Shape value) implements Shape {
    @Override
    public void skip(RowReader in) {
      in.invert();
      value.skip(in);
      in.invert();
    }
  }

  /** A record: its fields, one after another. */
  record Struct(List<Field> fields) implements Shape {
    /** Returns the names of the fields, in order. */
    public List<String> names() {
      return fields.stream().map(Field::name).toList();
    }

    /** Throws unless {@code key} names the first fields, in order. */
    public void checkStartsWith(String owner, List<String> key) {
      if (key.isEmpty() || key.size() > fields.size() || !first(key.size()).names().equals(key)) {
        throw new IllegalArgumentException(
            "The key %s of the %s must be the first of its fields, which are %s."
                .formatted(key, owner, names()));
      }
    }

    /** Returns the shape of the first {@code count} fields. */
    public Struct first(int count) {
      return new Struct(List.copyOf(fields.subList(0, count)));
    }

    @Override
    public void skip(RowReader in) {
      for (int i = 0; i < fields.size(); i++) {
        fields.get(i).shape().skip(in);
      }
    }
  }

  /** A field of a {@link Struct}. */
  record Field(String name, Shape shape) implements Serializable {}
}
