package dev.deltaforge.engine.state;

import static dev.deltaforge.store.model.State.LASTING;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.store.model.State;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** A small value that is committed with the state that it describes. */
public record Note<T>(String name, Codec<T> codec) {
  /** Returns a note that describes no derived set, and so outlives a full run. */
  public static <T> Note<T> lasting(String name, Codec<T> codec) {
    return new Note<>(LASTING + name, codec);
  }

  /** Returns what follows a prefix in the names of these states' lasting notes. */
  public static List<String> lastingUnder(String prefix, State... states) {
    return Stream.of(states)
        .flatMap(state -> state.notes().keySet().stream())
        .filter(name -> name.startsWith(LASTING + prefix))
        .map(name -> name.substring((LASTING + prefix).length()))
        .distinct()
        .toList();
  }

  public Optional<T> readFrom(State state) {
    return readFrom(state.notes());
  }

  public State savedIn(State state, T value) {
    return new State(state.sets(), state.blobs(), savedIn(state.notes(), value));
  }

  Optional<T> readFrom(Map<String, byte[]> notes) {
    return Optional.ofNullable(notes.get(name))
        .map(bytes -> codec.read(new RowReader().reset(bytes, 0)));
  }

  Map<String, byte[]> savedIn(Map<String, byte[]> notes, T value) {
    Map<String, byte[]> next = new HashMap<>(notes);
    putIn(next, value);
    return Collections.unmodifiableMap(next);
  }

  void putIn(Map<String, byte[]> notes, T value) {
    RowWriter bytes = new RowWriter();
    codec.write(bytes, value);
    notes.put(name, bytes.toArray());
  }

  static boolean isLasting(String name) {
    return name.startsWith(LASTING);
  }
}
