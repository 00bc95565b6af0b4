package dev.deltaforge.s3;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.store.io.Daemons;
import dev.deltaforge.zset.io.NewFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.model.CompletedPart;

/** Sends a small file in one put, and a large one in parts while it is being written. */
final class S3Writer implements NewFile {
  /** The size of the first parts. They grow, so that S3's 10,000 parts hold 880 GB. */
  static final int PART_BYTES = 8 << 20;

  private static final int PARTS_OF_ONE_SIZE = 500;
  private static final int PARTS_AT_ONCE = 4;

  private final Bucket bucket;
  private final String path;
  private final NewObject object;
  private final List<CompletableFuture<CompletedPart>> parts = new ArrayList<>();
  private PartBuffer buffer = new PartBuffer();
  private String upload;

  /** Whether this writer made the object. Null until all is written. */
  private CompletableFuture<Boolean> made;

  S3Writer(Bucket bucket, String path) {
    this.bucket = bucket;
    this.path = path;
    object = new NewObject(bucket, path);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    for (int done = 0; done < length; ) {
      long room = PART_BYTES * (1L + parts.size() / PARTS_OF_ONE_SIZE) - buffer.size();
      if (room == 0) {
        sendPart();
        continue;
      }
      int piece = (int) Math.min(room, length - done);
      try {
        buffer.write(bytes, offset + done, piece);
      } catch (IOException e) {
        throw bucket.failure("write", path, "the folder java.io.tmpdir cannot hold a part: " + e);
      }
      done += piece;
    }
  }

  @Override
  public void endWriting() {
    if (made != null) {
      return;
    }
    if (upload == null) {
      made = sendBuffer(object::put);
      return;
    }
    sendPart();
    made =
        allParts()
            .thenApplyAsync(
                sent ->
                    object.complete(upload, parts.stream().map(CompletableFuture::join).toList()),
                Bucket.THREADS);
  }

  @Override
  public void finish() {
    endWriting();
    if (!await(made)) {
      throw bucket.failure("create", path, "it exists already.");
    }
  }

  /** A part that arrives after the abort would be kept, so the abort comes after all of them. */
  @Override
  public void close() {
    buffer.close();
    if (upload != null) {
      var unused =
          (made != null ? made : allParts().thenApply(sent -> false))
              .exceptionally(failed -> false)
              .thenAcceptAsync(
                  isMade -> {
                    if (!isMade) {
                      object.abort(upload);
                    }
                  },
                  Bucket.THREADS);
    }
  }

  private void sendPart() {
    if (upload == null) {
      upload = object.begin();
    }
    if (parts.size() >= PARTS_AT_ONCE) {
      await(parts.get(parts.size() - PARTS_AT_ONCE));
    }
    int number = parts.size() + 1;
    parts.add(sendBuffer(body -> object.putPart(upload, number, body)));
  }

  private <T> CompletableFuture<T> sendBuffer(Function<RequestBody, T> request) {
    PartBuffer full = buffer;
    buffer = new PartBuffer();
    return CompletableFuture.supplyAsync(
        () -> {
          try (full) {
            return request.apply(full.body());
          }
        },
        Daemons.orHere(Bucket.THREADS));
  }

  private CompletableFuture<Void> allParts() {
    return CompletableFuture.allOf(parts.toArray(CompletableFuture[]::new));
  }

  private <T> T await(CompletableFuture<T> request) {
    try {
      return request.get();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw bucket.failure("write", path, "the thread was interrupted.");
    } catch (ExecutionException e) {
      throw e.getCause() instanceof DeltaForgeException known
          ? known
          : bucket.failure("write", path, e.getCause().toString());
    }
  }
}
