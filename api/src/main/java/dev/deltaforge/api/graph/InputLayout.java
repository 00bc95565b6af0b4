package dev.deltaforge.api.graph;

import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.api.input.Input;
import java.io.Serializable;

/** All that it takes to store an input's records. It refers to no class of any job. */
public record InputLayout(String name, Shape.Struct shape, int keyFields) implements Serializable {
  /** Returns the layout of a declared input. */
  public static InputLayout of(Input<?> input) {
    return new InputLayout(input.name(), input.shape(), input.keyFields());
  }

  /** Returns the layout of its keys. */
  public Shape.Struct keyShape() {
    return shape.first(keyFields);
  }
}
