package dev.deltaforge.engine.operator;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.engine.shuffle.RowList;

/** Where the rows that a step sends go. */
public interface RowOutput {
  RowOutput NOWHERE =
      new RowOutput() {
        @Override
        public void send(int channel, int via, RowWriter row, long weight) {}

        @Override
        public void send(RowList list) {}
      };

  /**
   * The channel of a control row, which only says which route other rows took. It is sent or
   * dropped together with them, but is no part of the output.
   */
  int CONTROL = -1;

  /** Takes a routed row that is meant for one channel, and may go by way of another. */
  void send(int channel, int via, RowWriter row, long weight);

  /** Takes the rows of a routed list. */
  void send(RowList list);
}
