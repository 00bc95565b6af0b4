package dev.deltaforge.connect.intake;

import dev.deltaforge.connect.Connector;
import dev.deltaforge.connect.ConnectorConfig;
import dev.deltaforge.connect.SyncOrder;
import dev.deltaforge.connect.source.Source;
import dev.deltaforge.connect.source.SourceProvider;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.model.SourcePosition;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Has one source read on from the store's position, and starts again whenever another process moves
 * that.
 */
final class SourceConnector implements Connector {
  private static final int MOST_RACES = 20;

  private final Sources sources;
  private final ConnectorConfig config;
  private final PollBackoff rests = new PollBackoff();

  /** The open source, while no read is using it. */
  private final AtomicReference<Source> idle = new AtomicReference<>();

  private volatile boolean hasFenced;
  private volatile boolean stopped;
  private volatile long nextLookNanos = System.nanoTime();

  SourceConnector(Sources sources, ConnectorConfig config) {
    this.sources = sources;
    this.config = config;
  }

  @Override
  public boolean seemsBehind() {
    return System.nanoTime() - nextLookNanos >= 0
        && sources
            .store()
            .sources()
            .peek(config.spec().name())
            .map(SourcePosition::paused)
            .isEmpty();
  }

  @Override
  public void catchUp(SyncOrder order) {
    sources.store().succession().requireCurrent();
    SourceProvider provider = sources.providerOf(config.spec().url());
    // A process that has frozen must not add to what this one finds.
    if (!hasFenced || order.isAskedFor()) {
      sources.store().sources().fence(config.spec().name());
      hasFenced = true;
    }
    for (int races = 1; ; races++) {
      try (var intake =
          new StoreIntake(sources, config.spec(), provider, order, this::checkWanted)) {
        try {
          intake.resume();
          read(provider, intake);
          intake.showWaiting();
          return;
        } catch (Exception e) {
          DeltaForgeException failure = config.withoutPassword(e);
          // Whatever failed, it says nothing about a position that the source has left.
          if (stopped
              || races == MOST_RACES
              || (failure.code() != ErrorCode.LOST_RACE && !intake.isOvertaken())) {
            if (!stopped && failure.code().blame() != ErrorCode.Blame.CIRCUMSTANCE) {
              intake.showWaiting();
            }
            throw failure;
          }
        }
      }
    }
  }

  @Override
  public void stop() {
    stopped = true;
    takeIdle().ifPresent(Source::close);
  }

  private void read(SourceProvider provider, StoreIntake intake) throws Exception {
    checkWanted();
    Optional<Source> open = takeIdle();
    Source source = open.isPresent() ? open.get() : provider.open(config);
    boolean isSound = false;
    try {
      long start = System.nanoTime();
      source.read(intake);
      intake.endRewind();
      long end = System.nanoTime();
      nextLookNanos = end + (intake.hasMoved() ? 0 : rests.nanosAfter(end - start));
      isSound = true;
    } finally {
      idle.set(source);
      if (stopped || !isSound) {
        takeIdle().ifPresent(Source::close);
      }
    }
  }

  private Optional<Source> takeIdle() {
    return Optional.ofNullable(idle.getAndSet(null));
  }

  private void checkWanted() {
    if (sources.store().consumers().registry().connectors().values().stream()
        .noneMatch(it -> it.spec().equals(config.spec()))) {
      throw new DeltaForgeException(
          ErrorCode.NOT_FOUND, "The source '%s' has been removed.".formatted(config.spec().name()));
    } else if (stopped) {
      throw new DeltaForgeException(
          ErrorCode.UNAVAILABLE, "This process no longer runs the source. Ask again.");
    }
  }
}
