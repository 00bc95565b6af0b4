package dev.deltaforge.engine.ingest.omit;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.deltaforge.engine.task.Block;
import dev.deltaforge.engine.task.Spool;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;

/** Collects the handles that a client should forget, as lines of text in a spool. */
final class HandleList {
  private static final int BLOCK_BYTES = 64 << 10;

  private final Spool spool;
  private final StringBuilder text = new StringBuilder();
  private final List<Block> blocks = new ArrayList<>();

  HandleList(Spool spool) {
    this.spool = spool;
  }

  void add(byte[] bytes, int handleStart) {
    HexFormat.of().formatHex(text, bytes, handleStart, handleStart + Tags.HANDLE).append('\n');
    if (text.length() >= BLOCK_BYTES) {
      flush();
    }
  }

  List<Block> finish() {
    if (!text.isEmpty()) {
      flush();
    }
    return blocks;
  }

  private void flush() {
    blocks.add(spool.add(text.toString().getBytes(US_ASCII)));
    text.setLength(0);
  }
}
