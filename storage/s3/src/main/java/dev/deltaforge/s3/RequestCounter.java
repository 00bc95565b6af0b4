package dev.deltaforge.s3;

import dev.deltaforge.protocol.StorageRequests;
import dev.deltaforge.store.io.RequestMeter;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.core.interceptor.SdkExecutionAttribute;

/** Tells the {@link RequestMeter} of each try. */
final class RequestCounter implements ExecutionInterceptor {
  @Override
  public void beforeTransmission(Context.BeforeTransmission context, ExecutionAttributes request) {
    RequestMeter.count(
        switch (request.getAttribute(SdkExecutionAttribute.OPERATION_NAME)) {
          case "ListObjectsV2", "ListMultipartUploads" -> new StorageRequests(0, 1, 0, 0);
          case "GetObject", "HeadObject" -> new StorageRequests(0, 0, 1, 0);
          case "DeleteObjects", "AbortMultipartUpload" -> new StorageRequests(0, 0, 0, 1);
          default -> new StorageRequests(1, 0, 0, 0);
        });
  }
}
