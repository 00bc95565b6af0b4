package dev.deltaforge.engine.input;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.engine.state.Note;
import dev.deltaforge.engine.state.StateEdit;
import dev.deltaforge.store.model.State;
import java.io.Serializable;
import java.util.HashMap;
import java.util.Map;

/**
 * A digest of all the rows that an input's maps have sent to each channel, or a change to that. A
 * record's own hash covers all channels at once, and so means nothing to a job with other steps.
 *
 * @param byChannel by a channel's id, the sum of its rows' hashes times their weights, unless zero
 */
public record SentRows(Map<Long, Long> byChannel) implements Serializable {
  private static final SentRows NONE = new SentRows(Map.of());

  public static SentRows in(State state, String input) {
    return noteOf(input).readFrom(state).orElse(NONE);
  }

  public long to(long channelId) {
    return byChannel.getOrDefault(channelId, 0L);
  }

  SentRows plus(SentRows other) {
    Map<Long, Long> both = new HashMap<>(byChannel);
    other.byChannel.forEach((channel, sum) -> both.merge(channel, sum, Long::sum));
    both.values().removeIf(sum -> sum == 0);
    return new SentRows(both);
  }

  public void addTo(StateEdit state, String input) {
    if (!byChannel.isEmpty()) {
      state.save(noteOf(input), state.read(noteOf(input)).orElse(NONE).plus(this));
    }
  }

  private static Note<SentRows> noteOf(String input) {
    return new Note<>("sent/" + input, Codec.of(SentRows.class));
  }
}
