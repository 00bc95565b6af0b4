package dev.deltaforge.engine.ingest;

import dev.deltaforge.store.model.Part;
import java.io.Serializable;
import java.util.List;

/**
 * Good lines, written as parts.
 *
 * @param skipped how many records of web archives made no line
 */
public record Parsed(List<Part> parts, Content content, long skipped) implements Serializable {
  static Parsed join(List<Parsed> pieces) {
    return new Parsed(
        pieces.stream().flatMap(piece -> piece.parts().stream()).toList(),
        pieces.stream().map(Parsed::content).reduce(Content.EMPTY, Content::then),
        pieces.stream().mapToLong(Parsed::skipped).sum());
  }
}
