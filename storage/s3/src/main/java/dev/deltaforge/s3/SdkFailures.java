package dev.deltaforge.s3;

import java.util.function.Function;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.DelegatingS3Client;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Request;

/**
 * A client whose requests fail only with {@link SdkException}. The SDK lets others out, as from a
 * provider of credentials.
 */
final class SdkFailures extends DelegatingS3Client {
  SdkFailures(S3Client client) {
    super(client);
  }

  @Override
  protected <T extends S3Request, R> R invokeOperation(T request, Function<T, R> operation) {
    try {
      return operation.apply(request);
    } catch (SdkException e) {
      throw e;

    } catch (RuntimeException e) {
      // Its message may hold a key.
      throw SdkClientException.create("the client threw " + e.getClass().getName(), e);
    }
  }
}
