package dev.deltaforge.engine.ingest;

import dev.deltaforge.store.model.Part;
import java.io.Serializable;
import java.util.List;

/** Good lines, written as parts. */
record Parsed(List<Part> parts, Content content) implements Serializable {
  static Parsed join(List<Parsed> pieces) {
    return new Parsed(
        pieces.stream().flatMap(piece -> piece.parts().stream()).toList(),
        pieces.stream().map(Parsed::content).reduce(Content.EMPTY, Content::then));
  }
}
