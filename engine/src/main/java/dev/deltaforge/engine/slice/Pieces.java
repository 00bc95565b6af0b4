package dev.deltaforge.engine.slice;

import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.Part;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;

/** Pending batches, cut wherever a slice may end: between batches, and between their parts. */
final class Pieces {
  private final List<Piece> pieces = new ArrayList<>();

  /** By a number of pieces, a hash of the run's start and of all those pieces. */
  private final List<UUID> keys = new ArrayList<>();

  /** One of a batch's parts, or all of a batch that has none. */
  private record Piece(Batch batch, int place) {
    List<Part> parts() {
      return batch.parts().subList(place, Math.min(place + 1, batch.parts().size()));
    }

    long bytes() {
      return parts().stream().mapToLong(Part::recordBytes).sum();
    }

    boolean endsBatch() {
      return place + 1 >= batch.parts().size();
    }

    /** It names no file, since each attempt at a rollback writes its parts anew. */
    String identity() {
      long lines = parts().stream().mapToLong(Part::lines).sum();
      return Arrays.asList(
              batch.id(), batch.input(), batch.content(), batch.operation(), lines, bytes())
          .toString();
    }
  }

  /** {@code start} must tell all that the result depends on besides the batches. */
  Pieces(List<Batch> batches, String start) {
    keys.add(hashOf(start));
    for (Batch batch : Batch.byInput(batches)) {
      for (int place = 0; place < Math.max(1, batch.parts().size()); place++) {
        Piece piece = new Piece(batch, place);
        keys.add(hashOf(keyOf(pieces.size()) + piece.identity()));
        pieces.add(piece);
      }
    }
  }

  int count() {
    return pieces.size();
  }

  /** Returns a name that another run has only if it began with the same {@code count} pieces. */
  String keyOf(int count) {
    return keys.get(count).toString();
  }

  long bytesBefore(int end) {
    return pieces.subList(0, end).stream().mapToLong(Piece::bytes).sum();
  }

  /** Returns where a slice ends that has at most so many bytes, or else a single part. */
  int endOfSlice(int from, long mostBytes) {
    int end = from;
    for (long bytes = 0; end < count(); end++) {
      long own = pieces.get(end).bytes();
      if (bytes > 0 && own > 0 && bytes + own > mostBytes) {
        break;
      }
      bytes += own;
    }
    return end;
  }

  /**
   * Returns the batches of a slice. A snapshot must see all its keys to know what it deletes. So
   * its early pieces count as plain changes, and the slice with its end has it whole, and finds
   * those lines unchanged.
   */
  List<Batch> between(int from, int end) {
    List<Batch> batches = new ArrayList<>();
    List<Part> parts = new ArrayList<>();
    for (int next = from; next < end; next++) {
      Piece piece = pieces.get(next);
      parts.addAll(piece.parts());
      if (piece.endsBatch() || next + 1 == end) {
        Batch whole = piece.batch;
        batches.add(
            piece.endsBatch() && whole.kind() != Batch.Kind.CHANGES
                ? whole
                : new Batch(
                    whole.id(),
                    whole.input(),
                    whole.content(),
                    false,
                    whole.received(),
                    List.copyOf(parts)));
        parts.clear();
      }
    }
    return batches;
  }

  private static UUID hashOf(String text) {
    return UUID.nameUUIDFromBytes(text.getBytes(StandardCharsets.UTF_8));
  }
}
