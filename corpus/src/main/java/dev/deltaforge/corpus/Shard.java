package dev.deltaforge.corpus;

/**
 * One of {@code count} equal parts of a batch, from 0. A page is in the same part of every batch.
 */
public record Shard(int index, int count) {
  /** The whole batch. */
  public static final Shard ALL = new Shard(0, 1);

  /** Checks that there is such a part. */
  public Shard {
    if (index < 0 || index >= count) {
      throw new IllegalArgumentException(
          "There is no shard %d of %d: shards are numbered from 0.".formatted(index, count));
    }
  }

  /** Reads a shard such as {@code 3/250}. */
  public static Shard parse(String text) {
    if (!text.matches("\\d{1,9}/\\d{1,9}")) {
      throw new IllegalArgumentException("'%s' is no shard. Write one as 3/250.".formatted(text));
    }
    String[] parts = text.split("/");
    return new Shard(Integer.parseInt(parts[0]), Integer.parseInt(parts[1]));
  }

  /** Returns one of {@code parts} equal parts of this shard. */
  public Shard part(int part, int parts) {
    return new Shard(index * parts + part, Math.multiplyExact(count, parts));
  }

  long from(long total) {
    return total * index / count;
  }

  long until(long total) {
    return total * (index + 1) / count;
  }
}
