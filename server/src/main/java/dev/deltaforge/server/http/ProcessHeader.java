package dev.deltaforge.server.http;

import io.javalin.http.Context;
import java.util.UUID;
import java.util.concurrent.TimeUnit;

/** The header that tells a waiting client whether this process can have its request. */
public final class ProcessHeader {
  private final UUID process = UUID.randomUUID();
  private final long startedNanos = System.nanoTime();

  public void addTo(Context request) {
    long ageMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startedNanos);
    request.header("DeltaForge-Process", process + "; age_ms=" + ageMillis);
  }
}
