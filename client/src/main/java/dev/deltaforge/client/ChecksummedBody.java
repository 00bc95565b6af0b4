package dev.deltaforge.client;

import java.net.http.HttpResponse.BodySubscriber;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Flow;
import java.util.zip.CRC32C;

/** Passes a body on, and gives its CRC-32C once the other subscriber has all of it. */
final class ChecksummedBody implements BodySubscriber<Long> {
  private final BodySubscriber<?> target;
  private final CRC32C checksum = new CRC32C();

  ChecksummedBody(BodySubscriber<?> target) {
    this.target = target;
  }

  @Override
  public CompletionStage<Long> getBody() {
    return target.getBody().thenApply(saved -> checksum.getValue());
  }

  @Override
  public void onSubscribe(Flow.Subscription subscription) {
    target.onSubscribe(subscription);
  }

  @Override
  public void onNext(List<ByteBuffer> buffers) {
    buffers.forEach(buffer -> checksum.update(buffer.duplicate()));
    target.onNext(buffers);
  }

  @Override
  public void onError(Throwable failure) {
    target.onError(failure);
  }

  @Override
  public void onComplete() {
    target.onComplete();
  }
}
