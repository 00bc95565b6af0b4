package dev.deltaforge.s3;

import dev.deltaforge.errors.Usage;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.time.Duration;
import java.util.Optional;
import javax.xml.stream.XMLStreamException;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.exception.SdkServiceException;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.regions.providers.AwsProfileRegionProvider;
import software.amazon.awssdk.regions.providers.AwsRegionProviderChain;
import software.amazon.awssdk.regions.providers.DefaultAwsRegionProviderChain;
import software.amazon.awssdk.regions.providers.SystemSettingsRegionProvider;
import software.amazon.awssdk.retries.api.BackoffStrategy;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.utils.AttributeMap;

/** Sets the SDK up. Only the SDK ever sees the credentials. */
final class Clients {
  /** S3 answers 503 while it adapts to a burst, which outlasts the SDK's usual three tries. */
  static final int TRIES = 10;

  static final BackoffStrategy BACKOFF =
      BackoffStrategy.exponentialDelay(Duration.ofMillis(25), Duration.ofSeconds(2));
  static final BackoffStrategy BACKOFF_IF_THROTTLED =
      BackoffStrategy.exponentialDelay(Duration.ofMillis(100), Duration.ofSeconds(10));

  private static final Duration SILENCE = Duration.ofSeconds(10);

  private static S3Client shared;

  private Clients() {}

  /** Returns the process's one client, since a storage is opened for as little as one file. */
  static synchronized S3Client shared() {
    if (shared == null) {
      shared = fromEnvironment();
    }
    return shared;
  }

  /** Returns a builder that lacks only the server's address and the credentials. */
  static S3ClientBuilder builder() {
    return S3Client.builder()
        .httpClientBuilder(Clients::httpClient)
        // To ask before sending a body would cost each put another round trip. And a server that
        // does not know signed chunks saves their frames as if they were content.
        .serviceConfiguration(s3 -> s3.expectContinueEnabled(false).chunkedEncodingEnabled(false))
        .overrideConfiguration(
            settings ->
                settings
                    .addExecutionInterceptor(new RequestCounter())
                    .addExecutionInterceptor(new FirstByte())
                    .addExecutionInterceptor(new Evidence())
                    .retryStrategy(
                        AwsRetryStrategy.standardRetryStrategy().toBuilder()
                            .maxAttempts(TRIES)
                            .backoffStrategy(BACKOFF)
                            .throttlingBackoffStrategy(BACKOFF_IF_THROTTLED)
                            .treatAsThrottling(Clients::isThrottling)
                            .circuitBreakerEnabled(false)
                            // A listing that was cut off.
                            .retryOnExceptionOrCauseInstanceOf(XMLStreamException.class)
                            .build()));
  }

  /** The answer to a HEAD has no body, and so no name for its error. */
  static boolean isThrottling(Throwable failure) {
    return failure instanceof SdkServiceException answer
        && (answer.statusCode() == 503 || answer.isThrottlingException());
  }

  /** After the last write comes the wait for the reply, so writes get twice the time. */
  private static SdkHttpClient httpClient(AttributeMap defaults) {
    var apache =
        Apache5HttpClient.builder()
            .maxConnections(256)
            .connectionAcquisitionTimeout(Duration.ofMinutes(1))
            .socketTimeout(SILENCE)
            .expectContinueEnabled(false);
    return new WriteTimeouts(
        new RenewingHttpClient(() -> apache.buildWithDefaults(defaults)), SILENCE.multipliedBy(2));
  }

  private static S3Client fromEnvironment() {
    boolean isAmazon;
    try (S3Client probe = builder().region(Region.US_EAST_1).build()) {
      isAmazon = probe.serviceClientConfiguration().endpointOverride().isEmpty();
    }
    // Other servers seldom have a host name for each bucket.
    return builder().region(region(isAmazon)).forcePathStyle(!isAmazon).build();
  }

  private static Region region(boolean isAmazon) {
    try {
      return isAmazon
          ? new DefaultAwsRegionProviderChain().getRegion()
          : new AwsRegionProviderChain(
                  new SystemSettingsRegionProvider(), new AwsProfileRegionProvider())
              .getRegion();
    } catch (SdkClientException none) {
      Usage.require(
          !isAmazon,
          "Cannot tell where S3 is. Set AWS_REGION to the bucket's region, or AWS_ENDPOINT_URL to your server.");
      return Region.US_EAST_1;
    }
  }

  /** The SDK would not repeat a request whose reply is cut off right after its headers. */
  private static final class FirstByte implements ExecutionInterceptor {
    @Override
    public Optional<InputStream> modifyHttpResponseContent(
        Context.ModifyHttpResponse reply, ExecutionAttributes unused) {
      return reply.responseBody().map(FirstByte::await);
    }

    private static InputStream await(InputStream body) {
      PushbackInputStream whole = new PushbackInputStream(body);
      try {
        whole.unread(whole.readNBytes(1));
        return whole;
      } catch (IOException e) {
        throw RetryableException.create("the reply was cut off", e);
      }
    }
  }
}
